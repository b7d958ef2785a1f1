# Keeping ended rules ended

**Problem.** Agents repeat requests after each failover, and a paused relay can deliver a copy minutes
later. A copy of a creation that arrives after the withdrawal makes the same rule under a new ID, so
never reusing IDs is not enough.

| Option | Result |
| --- | --- |
| Remember every request and every ended rule | Unbounded: 260 million requests a day at full churn |
| A session and a sequence number for each agent | Needs order, but requests change routes and are reordered by priority. Not built |
| Each request states the position and log time that its author had seen | Chosen. The log refuses what is over 20 s old (a proposal, 5 s), so it keeps replies and tombstones for only 20 s |

Details that matter:

- Refusals are cached too. Otherwise a caller gets 409, a rule is withdrawn, and a delayed copy succeeds.
- An operator's request is stamped when it is first sent, and only by a current agent. A proposal is
  stamped at the decision, so that its age is the age of the evidence.
- A proposal needs no reply cache. A copy finds either the covering rule or its tombstone.
- Covered automatic rules are always merged, not only at the limit. A rule that is widened as samples
  arrive would otherwise leave each narrower version in the log for a whole TTL.
- A site's quota is half of what the operator's rules leave. Half of `rule_limit` would let one site take
  the whole 1% reserve.

## Model check

`tests/rule_log/lifecycle_model.rs` runs stateright on the real state machine, restored from its snapshot
after every command. Three submissions from a view of any age, unlimited duplication and reordering, two
ticks and one recovery give 575,197 states and no violation. The variant with four submissions has not
been run. Three bugs were planted, one at a time, and each was found:

| Removed | Counterexample |
| --- | --- |
| Tombstones | Propose, withdraw the local twin, the suppression expires, the proposal arrives again |
| The age limit | Create, two ticks evict the reply, the copy creates a second rule |
| The suppression check | Withdraw a local rule, and its proposal arrives afterwards |

## Mistakes found later

- **The token crossed the relays.** Agents store only token hashes, but each request carried the bearer
  token, so a compromised relay could have become the operator. Requests now carry a code under a key that
  only replicas store.
- **A reply went to the last copy's route.** The simulator showed that the last copy to arrive can come from
  an abandoned connection: a saved write got 503, and a read barrier took 9.4 s. Every route is now answered.
- **An idempotency key remembered only successes.** I had judged that harmless. On real processes a retry got 409,
  and 8.5 s later the first attempt left a cut-off agent and created a rule whose ID nobody was told. Keys now
  remember refusals too. The model has no idempotency keys, so it could not find this.
- **A snapshot with a repeated rule ID** decoded to a state that did not survive encoding again. Fuzzing
  found it, and such a snapshot is refused.
- **Validating each rule on receipt** would have stopped an older agent at the first rule with a new action.
  It now checks the header only, and treats the rest as a match for nothing if it cannot decode it.

## A rule saved 12.2 s after its flood

We guessed that a partition had delayed the proposal. The trace shows otherwise: the log was without a usable majority from 1.1 s after the flood, every host
then lost power, and the rule was committed 0.6 s after the restart, when no agent was connected. So it came from an entry that a leader had appended before the outage.

No design can discard such an entry, since the old leader may have acknowledged it. If the new leader's process outlived the outage, its clock expires the rule with the next
entry. If not, the rule keeps its remaining TTL, like every other: log time omits the time when all replicas are down. Adding the wall clock's difference was rejected, because one wrong
clock could then expire an operator's rules, allowlist entries included. The checker now bounds the time of the append, by the same 12 s, and covers renewals too.

The guess did point at a real gap, which the simulator's TTLs of 3 to 6 s had hidden. A proposal was accepted for its TTL, up to 20 s, so at the default TTL a partition
could deliver one 25 s after its flood. The limit is now 5 s.
