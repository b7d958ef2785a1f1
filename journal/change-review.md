# Review of the changes from 0a6cc5c to f2e9909

A model that wrote none of the code read the diff for wrong results, data loss, unbounded state, missing authentication, repeated logic, names and
stale docs. It tried its main suspicions on real processes: 6 agents and 3 replicas on loopback, fed synthetic sFlow.

## Scope

Read: the agent's attack ledger, sync, webhook, API, fleet queries and snapshot enforcement; the changes to the crates node, site, log, replica, net, filter, detect, core,
client, config and traffic, and to the command line and the dashboard; and the fixes to the agent and the node below.

Not read: integration tests and the promise check; the simulator, testbed, evaluation and benchmark crates; the split of `detect/src/region`; the OpenAPI files.
No figure was measured again. The detector was read for logic, and its thresholds were not evaluated.

## Reproduced

| finding | evidence | outcome |
| --- | --- | --- |
| One paused process made its whole site correct for lost time, although no clock had stopped. Its first reading of log time became the reference, even if that tick was old, and the site clock passed the correction on. Every server then shortened its local rules, so a pause longer than the TTL would have broken P4 | In 1 of 16 pauses of 4 or 5 s during start-up, all three agents logged 4.04 s. That one had an empty disk and 90,000 rules. Dropping continued; a longer pause was not run | Fixed: the first five readings only set the reference, the site clock omits corrections from the log, and a shortened rule keeps time for a renewal. 8 further pauses gave no warning, which is weak evidence at that rate |
| A search for attacks asked one server of each site. If that one had been down during the attack, the answer was "No attacks." | 7 of 12 searches, with one of three servers restarted | Fixed: it merges three servers' answers. 0 of 12. The list of recent attacks, without search options, still comes from one server |
| The rules for floods from scattered hosts also drop a service that moves behind new proxies | 1.2M pps of the victim's usual HTTPS mix from 24 new, equally busy addresses got 24 global rules, and all of it was dropped (one run) | **Not fixed.** The headers do not tell the two apart. `docs/detection.md` lists it |

One guess was wrong: I expected an agent that starts while the replicas are paused to take an old tick from a peer. An upstream sends its last tick only while it is current.

## Found by reading

| finding | outcome |
| --- | --- |
| `MAX_CORRECTION` did not bound a jump of log time, which persists, so each round added another hour | Fixed |
| After the first fix, a server that corrects from the log and only later hears its site counts one suspension twice | Not changed: it ages only that server's samples and rules |
| If a full queue dropped an attack's end, the attack stayed active for good | Fixed: a refresh ends the attacks that the detector no longer lists |
| An undecodable or slowly read ledger file was ignored with no message, and then overwritten | It is logged |
| `active=false` was applied after each site had truncated its answer | Fixed |
| A webhook retry keeps its `Idempotency-Key` but has newer figures. A strict receiver may refuse it, which counts as lost | Documented |
| The manual said that a failing sender yields after 5 s. It first sleeps for its retry delay, so up to 40 s | Manual corrected |
| The manual gave the summary's version as 2 instead of 3, and omitted weak evidence and floods from scattered hosts | Corrected |
| `--since` and `--until` were declared twice. The other nine repeats that a scan found are in tests, or alike only in shape | One definition |
| Everyday words in the detector's names: `spare_transfers`, `judge_traffic`, `bystanders`, `stray` | Mostly renamed |

## No fault found

- The read barrier: the signature covers the kind of answer, and a repeated barrier keeps its first arrival time.
- The send window: a timeout returns its credit, and a change of route resets it. A failed probe only changes the order of routes.
- Large snapshots: a local rule overtakes one only if the filter already enforces its whole allowlist and it has no observed destination, so P5 holds.
  The replacement's counters use reserved generations.
- Attack sync is answered only for an unrevoked node of the same site, and its tables have bounds. `/v1/directory` needs a token.
- The replica's proposer, election backoff and installation of an epoch on a majority.
