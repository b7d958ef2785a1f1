# The scope of a withdrawal

The [fourth promise check](promise-check.md) found three faults, and reading the code showed a fourth.

| fault | cause |
| --- | --- |
| Withdrawing a /32 rule let every flood in a /15 pass | The log suppressed the whole match of a covering rule |
| A /17 rule kept dropping the withdrawn flood | The log ended only nested matches, and this one only overlapped |
| An agent of f28fe41 kept its variant of the rule | It also ends only nested matches, and cannot read a match with connection state |
| One suppressed address kept carpet bombing from getting a rule | The node refused the whole of a rule that overlaps a suppression |

## Decision

Only the named match is suppressed, and every automatic rule that overlaps it ends. A node splits a wider rule around the
suppressed destinations. It does so in the step that applies the suppression, and the parts keep the original's round, so
there is no gap and a site's servers derive the same IDs without a message.

| option | verdict |
| --- | --- |
| Split into prefixes | A /15 without one address needs 17 rules, and an IPv6 /32 needs 96 (computed). Address ranges need 2, and f28fe41 has them |
| Let the log create the parts | It would publish ranges that have no flood. An attacked site already has a local copy to split |
| Also suppress variants at the same destination | Their suppressions overlap further rules, hide other vectors, and remain after `suppression clear ID` |
| Let a confined token end a wider rule, since it is split | Sites without a local copy lose the rule until it is published again, so this is still refused |

## Feature level 1

The state machine must replay as f28fe41 does, so the agent adds operations; [the table of levels](feature-level.md#what-levels-2-and-3-change) lists them.
A wider suppression at the same destination would cover the variants there, but a /15 rule would no longer cover it, and old
agents would accept that rule. A *narrower* one works for both: every rule that drops an example packet covers that packet's
exact match. The agent also removes connection state from the suppressed match, which f28fe41 cannot read.

What remains at level 1:

- An old agent keeps a variant that is not yet published and does not match the example packet.
- A withdrawal through an old agent behaves as in f28fe41.
- Old agents refuse a carpet-bombing rule that covers a suppression, and get its parts only from an upgraded agent.
- If the agent stops between its withdrawals and its clearing, a wider suppression remains until it expires or is cleared.

## Evidence

The tests are `withdrawal.rs` of the log and of the simulator, which now runs at either level. The simulator has no agents
of f28fe41, so the third fault is tested only through the level 1 log, which applies the same relation. The promise check's
seeds were not run again with this change.
