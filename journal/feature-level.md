# Adding log features without breaking the first release

**Problem.** Level 2 adds fields to rules, authors, evidence, the policy, proposals, commands and the log's settings.
Postcard has no field names or lengths, and these values are nested in Raft entries, snapshots, agents' records, history
and site messages. During a rolling upgrade, replicas of both releases also sign one running hash, so they must compute
the same bytes from the same entries.

## Encoding

| Option | Result |
| --- | --- |
| Append fields | Fails for any nested value. At the top level it is worse: an old agent ignores `sites`, and enforces a staged rule everywhere |
| A second set of types under format version 2 | Rejected on paper: seven types twice, and a migration in each of five containers |
| A third tag in an existing `Option` of each struct | **Chosen.** A value without new fields keeps its bytes wherever it is nested, and the first release fails on any other, so it never enforces it. One macro; no container changed |

The settings have no `Option`, so a reserved policy revision marks them. The test replays 21 operations recorded by
f28fe41, and compares entries, batches, replies and both kinds of snapshot byte for byte.

## Stopping an old replica

An old replica answers an unknown operation with a refusal and goes on, with another state. So the command that raises
the level, and every later one, uses the new tag, which that replica cannot decode. It stops instead.

My first plan stamped the genesis command the same way. That would have stopped healthy old replicas: a restarted
leader issues genesis commands until it has applied its own log. The initial level therefore travels as an ordinary
operation, which an existing log refuses in both releases.

## Automatic rules at level 1

Every new automatic drop rule spares `established` packets, which level 1 cannot store.

| Option | Result |
| --- | --- |
| Refuse them all | P4 holds through local rules, but an upgraded fleet spreads no rule until someone raises the level |
| Drop the condition | Widens the rule on servers that know connection state |
| Drop it, and name it in the rule's reason | **Chosen.** To the first release every packet is `unknown`, so the rule is the same there, and upgraded agents restore the condition |

A rule that rests on other states, or that challenges, has no such equivalent, and stays local.

## Named tokens

The existing request key is symmetric, so storing it in the log would let any agent forge requests. The log holds an
Ed25519 public key, and a separate hash so that a read request needs no key derivation. Authorization runs in the state
machine, so a request that was admitted before a revocation and committed after it is refused.
A named token cannot create tokens, since it could otherwise outlive its own expiry or revocation.
Withdrawing a local rule also withdraws the global rules that cover it, so a confined token is checked against those too.

## Feeds

CPU time of one replica's state machine, from one release run on a loaded 8-core VM:

| Feed | First import | 1% changed | Streamed: first; 1% changed |
| --- | --- | --- | --- |
| 100,000 addresses | 183 ms | 160 ms | 4.0 MB; 49 kB |
| 990,000 | 1.9 s | 2.0 s | 40 MB; 485 kB |

There is no index by feed: a replacement decodes every rule. That meets 1 s at the default rule limit and costs agents no
memory. At 990,000 entries it holds up the log for 2 s.

## Creation times

Log time omits outages, so after one of 75 s new rules looked 75 s old. Advancing log time instead would let a wrong
clock expire rules. Each command now carries the lead of the leader's wall clock, which only creation times and tokens use.
This broke a simulator checker that took a rule's TTL as expiry less creation; it now uses the batch's log time.

## What levels 2 and 3 change

A log that release 0.1.0 or 0.2.0 created stays at level 1 or 2 until an operator raises it, and its saved entries replay at their own level.

| | Level 1 | Level 2 |
| --- | --- | --- |
| `challenge`, connection state, staged rules, feeds, named tokens, site sizes, `fleet_threshold_pps`, `tunnel_sources` | Refused. Such an automatic rule stays local to its site | Available |
| An automatic rule that only spares `established` packets | Stored without that condition, which upgraded agents restore from its reason | Stored as it is |
| An automatic rule's destination | Lies in one protected prefix | Lies in their union |
| Variants of one flood | Each becomes a rule | Superseded |
| A suppression refuses | Matches that cover it, or that it covers | Every overlapping match |
| A withdrawal also ends | For a local rule, the rules that it covers or that cover it. The latter are suppressed too | Every overlapping automatic rule, without a suppression |
| An unchanged policy; a rule that is no longer protected | Written again; left to expire | Not written; withdrawn |
| The author of a revocation, a cleared suppression or an adoption | Not recorded | Recorded |
| Creation times | Log time | Wall-clock time |

| | Levels 1 and 2 | Level 3 |
| --- | --- | --- |
| A rule's version, and the policy against which a request was checked | Compared by the agent once it is connected, so a change in transit can be missed. The retry of a saved write gets 503 | Compared at the request's own revision |
| `keep_expiry` | The expiry moves by the time in transit. A retry can get 503, also after the upgrade | Exact |
| A repeated token creation or adoption, or a repeated rule that has become broad | 503, for the first two also after the upgrade | The first outcome |
| A batch's `Idempotency-Key`; `Idempotency-Fingerprint` | One key for each operation; ignored | One key for the batch; compared |
| A queued write of a revoked token whose name was reused | Saved | Refused |
| The feed `control` | Needs room in the allowlist | Always fits, and the leader restores missing entries |
| Automatic rules when `rule_ttl_s` is lowered | Keep their expiry | Expire within 16 times the new value, unless renewed |
| An import that adds to feeds | Refused | Available |
| An update that makes an automatic rule drop less; the withdrawal of an updated one that still drops | Changes only that rule | Also suppresses its derived match, and ends its copies |
| Expiries after an outage of the log | Listings are within 5 s. Events and the history give log time | Wall-clock time. A `setting` event says that they have moved |
| The [limits](../docs/rule-log.md#limits) on all encoded rules and on a refusal's message | None | Enforced |
| Divergence after a recovery from uncommitted entries | Detected only if such an agent is upgraded and answers the recovery | Detected by the hashes of the last 1,024 batches |
| Tokens at a [restore](../docs/replicas.md#after-the-loss-of-a-majority) | Dated by wall clock. Lost ones count as revoked | Dated by epoch. Lost ones are recorded |
| An expired token in a full table | Stays | Gives way to a new one |
