# An independent check of the promises

The simulator and the testbed share code and assumptions with the product. `crates/flooddrop/tests/promises/` was written
from the design and the manual. It uses only the binary, `fleet.json`, HTTP, sFlow, signals, the nodes' directories,
the conditions file and a preloaded library. The only product code that it links is the sFlow encoder.

```sh
FLOODDROP_PROMISES_SEED=4 FLOODDROP_PROMISES_SECONDS=200 cargo test -p flooddrop --test promises -- --nocapture --ignored
```

## Workload

Three sites of three agents, five replicas, a 40 ms round trip and `rule_limit = 24`. Three writers keep the log at its
limit, and retry through random agents with the same `Idempotency-Key`. Every 100 ms or so, each agent is asked for its
rules, the verdicts on about 65 packets, and its events. A phase lasts about 6 s and has all of these at once:

| where | what |
| --- | --- |
| One site | A SYN or NTP flood of 2.4 Mpps as sFlow, with an allowlist edit. One of: a rolling restart; an agent killed, paused or cut off; a disk fault in the cut-off site; a cut-off agent restarted with an intact and then an old disk |
| The next site | An agent is killed, and returns rebooted, wiped, corrupted or restored |
| The third site | A flood whose local or global rule the operator withdraws |
| The log | One of: the leader paused or cut off; the leader killed, and (added after the runs below) its successor too; three followers killed; three to five rebooted; a rolling restart; two disks damaged while two other replicas are stale and the fifth is paused |

After each cycle of the log's faults, three scenarios run alone, under churn and a flood. In each, an agent returns restored and rebooted:
while no agent reaches the leader; where it reaches only a deposed leader and one follower; and where it reaches only a leader that was suspended.
That is the default test. The ignored test adds the [host faults and maintenance](#third-check-host-faults-and-maintenance).

Cuts are two-way or one-way. `FLOODDROP_PROMISES_RTT_MS` changes the round trip. A seed selects the faults, but does not reproduce thread timing.

## Promises

| promise | checker |
| --- | --- |
| P1: no acknowledgement, and no enforcement, without a majority | `check_majority` |
| P1: a saved write survives crashes, reboots and a minority's disks. No rule expires early. The agent that acknowledged has applied it | `check_durability` |
| One revision orders all changes, and means the same everywhere | `check_agreement` |
| A repeated write has the first outcome, through any agent | `check_idempotency` |
| P2: versions apply in order, across restarts | `check_version_order` |
| P2: an ended rule or its ID never returns, with any disk | `check_no_resurrection` |
| Withdrawing an automatic rule ends its twins, and holds for `suppress_s` | `check_suppression` |
| P3: events have no gaps, except by a snapshot | `check_no_gaps` |
| P3: a cut-off server keeps its rules. An intact disk is enforced at once | `check_rules_kept` |
| P3: a connected server reflects every change within 5 s, whichever leaders fail | `check_convergence` |
| P4: a flood is dropped within 3 s and stays dropped: with a third crashed, cut off, with a full log, in a rolling restart | `check_time_to_drop` |
| P5: allowlisted traffic is never dropped, at start-up or after an edit during a flood | `check_allowlist` |
| P5: the limit holds; a 409 saved nothing; edits and the allowlist work at the limit | `check_rule_limit` |
| P5: no rule vanishes without an event | `check_no_silent_loss` |
| P5: an automatic rule is published or visibly refused. Judged on one flood per run, without faults | `check_published_or_refused` |
| The filter drops what the listing says, and passes the victim's normal traffic | `check_verdicts` |
| A missing, wrong or read-only token, or an unknown key, changes nothing | `check_invalid_input` |
| While a majority can vote, some write is answered at least every 10 s | `check_availability` |
| Nodes recover with no operator. None exits, also after random bytes on its peer and sFlow ports | `check_recovery`, and the harness |

Promises that this check does **not** cover:

| subject | promises |
| --- | --- |
| Disks | Torn or reordered writes at a power loss; the sync of an override; a full runtime directory. An unreadable or foreign `replica.log` |
| Recovery | Three or more disks that lose data, `log_diverged` and adoption; a restore from a backup that lacks saved writes; `log bootstrap`; a replacement at a new address |
| Log | A long time without a leader while a majority is connected; a majority of replicas whose clocks stop; the age limit of proposals. That rules do expire on time; clock jumps; compaction; merging at the limit; the 1% reserve and a site's quota; one rule for a flood at many sites; longer TTLs for pulses; slow subscribers; that a 409 comes only when the log is full |
| Sites | Floods near the threshold, or hard to separate; IPv6; the limit of local rules; how soon a server with a damaged disk in a cut-off site gets a peer's allowlist, and how new that is |
| Security | A forged rule stream, forged or replayed datagrams, mutual TLS, the API's TLS, an agent's credential used as another role, revocation, retired node keys, bounds on memory, false sampling rates |
| API | Import, batch, dry run, paging, `If-Match`, overrides, observe mode, rate limits, history, attacks, metrics, and the 503 within 10 s: the clients give up on an attempt after 2 s |
| Scale | More than 9 agents. A wrong verdict that lasts less than a polling interval |

## Findings

| what the record showed | cause | fix |
| --- | --- | --- |
| A write got 409, "nothing was saved", and was enforced 8.5 s later: a permanent drop rule whose ID no client knew. Two repeats also turned a 409 into a 201. First run | The log cached only successes by `Idempotency-Key`. A first attempt that timed out, evidently in the cut-off agent, arrived after the refused retry | Refusals are cached too |
| Repeating the `DELETE` of a local rule got 400, "already used for a different request", 7 of 7 times | An agent turns the first attempt into a suppression. Once the rule has ended it cannot, so the fingerprints differed | Both forms have one fingerprint |

Three faults were in the check. It took the withdrawal of an automatic rule for a creation, and reported that rule as lost.
It missed one planted bug, below. And it rejected a 404 for the withdrawal of a rule whose 6 s had run out during a log
outage, although the record had the `expire` event 54 ms before the reply. That 404 is now accepted only after such an
event, or a `merge`. The second review, below, tightened that.

## Planted bugs

`planted_bugs.rs` plants a bug in a small correct record for every checker but `check_recovery`. Five were also planted
in a temporary build of the product, and run with seed 1:

| bug in the product | failed assertions |
| --- | --- |
| An agent trusts any disk | `check_no_resurrection` 3,543, `check_version_order` 63, and two other checkers |
| A restarted agent enforces local rules without the allowlist | `check_allowlist` 211 |
| An agent skips every 100th revision | `check_no_gaps` 36, `check_no_silent_loss` 1,106, and two others |
| The full log acknowledges a rule and discards it | `check_durability` 21,664, and two others |
| A replica votes with any disk | **None at first**; now `check_recovery` and two others |

The last bug took three versions of its scenario. In the first, the disk fault was random, and the replica with the only
copy could win the election. The second always restored a disk and paused that replica, and still passed: an emulated cut
stalls connections and delivers their data when it ends, so the replicas behind it were not stale. They are now killed.
The bug then shows as writes that time out, not as a missing rule, presumably because agents that are ahead of the log
keep their rules.

An acknowledgement without a majority was planted only in a record, and a skipped fsync only in the third check.

## Runs

These are all runs of the first check without a planted bug: a development build on a shared 8-core machine, at load averages of 4 to 110.
The two delays are the longest times after which an agent was still seen to lack a write (limit 5,000 ms) or to pass a
flood (3,000 ms), so they are low by up to one polling interval.

| commit | seed | s | faults | floods | writes | listings | P3 delay, ms | P4 delay, ms | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ae84fa8 | 1 | 48 | 33 | 7 | 488 | 3808 | 1458 | 563 | First finding |
| 63c93bc, first fix | 1 | 47 | 33 | 8 | 554 | 4280 | 1122 | 536 | Pass |
| same | 2 | 163 | 134 | 30 | 1761 | 14009 | 2045 | 541 | Pass |
| same | 3 | 165 | 135 | 30 | 1669 | 13987 | 1376 | 548 | Pass |
| same | 1 | 50 | 33 | 15 | 505 | 3696 | 952 | 605 | Withdrawals added. Second finding |
| 072efde, second fix | 1 | 50 | 33 | 15 | 518 | 3836 | 1009 | 532 | Pass |
| same | 4 | 238 | 165 | 71 | 1864 | 13592 | 1903 | 1496 | Pass |
| same | 5 | 216 | 172 | 75 | 2004 | 15752 | 2148 | 714 | Pass |
| bb32d48 | 6 | 282 | 243 | 103 | 3248 | 24588 | 1838 | 546 | Pass |
| same | 1 | 50 | 34 | 15 | 556 | 4744 | 931 | 487 | The check rejected a correct 404 |
| 56deba2 | 1 | 52 | 34 | 15 | 519 | 4802 | 1933 | 553 | Pass |
| same | 7 | 182 | 148 | 61 | 2123 | 17827 | 1760 | 526 | Pass, with the final scenarios |
| same | 1 | 50 | 34 | 15 | 610 | 4845 | 804 | 516 | Pass |
| 1e3740c | 1 | 48 | 34 | 15 | 581 | 4583 | 767 | 518 | Pass |

## Review of tests that were changed after they failed

By reading the code and the journals; none of these was run again.

| change | verdict |
| --- | --- |
| Simulator, P3: a leader failure restarts the 5 s for a server that is still catching up | **Less strict: it narrows P3.** (Since reverted: `leaderless-reads.md`.) The condition is tight, since the server must have applied nothing newer than its last disruption, and the manual states it. The 5.05 to 7 s remain a miss of the unconditional 5 s. `check_convergence` has no such exception, at a 40 ms round trip; but after the loss of a majority its 5 s start only once a majority is ready |
| Simulator, P4: a server whose peers are behind its mark drops nothing | Accepted. Anything else could break P5, and the server reports that it is not ready |
| Simulator, P4: a withdrawal restarts the 3 s | Accepted. The operator asked for the traffic to pass |
| Simulator: under a one-way cut, TCP stalls after 10 segments | Accepted: TCP without acknowledgements stops at its congestion window. A busy connection's window is larger, so a longer one-way flow is no longer simulated. It was changed together with another fix, so it may hide a failure |
| `large_results_survive_10_percent_loss`: 77 results in 10 s, not 95 | **Less strict, but the first bound was wrong for this budget.** 12 fragments with retransmissions, about 14.4 datagrams at 111 a second, take 130 ms, so 77 has no slack, and no round may be missed. Rounds of 130 ms under loss are a miss of the nominal 100 ms, and no threat to P4 |
| Scorer: a pulse is timed once, also if its site restarts | Accepted, from `scorer.md` alone. P4 covers only healthy servers |
| Scorer: after a partition heals, other sites have 5 s to drop the flood again | Accepted, from `scorer.md` alone. It is less strict, but equals P3, and no system can meet 0 s |

## Second check, after the redesigns since 90acb0f

By a reviewer who wrote neither the product nor the harness. In four respects the harness was less strict than the manual:

| gap | now |
| --- | --- |
| After the loss of a majority, P3's 5 s started once a majority was *ready*, which includes an election and a commit | They start once a majority can vote |
| P3 was judged only for clients' writes, from their acknowledgement | Every revision counts, automatic rules and expiries too, from its first acknowledgement or event on any agent |
| No scenario needed a follower to answer a read barrier or forward a write, or a minority to refuse a barrier | The two scenarios that run alone. They lengthen the shortest run from 50 to 70 s |
| `check_rule_limit` accepted a 404 for a local rule that had ended on any agent | It must have ended on the agent that replied |

To test the minority scenario, we planted a bug: two replicas confirm a read, whatever their logs hold. **The first version missed it.** The agent's
old disk was behind the minority's answer, and no agent streams from a minority, so it never reached that answer. The backup is now taken after the
minority is cut off. The bug then fails `check_no_resurrection` 589 times, and three other checkers.

### Changed tests

| change | verdict |
| --- | --- |
| Simulator, `check_convergence`: the exception for a second leader failure is gone | Stricter |
| Simulator, `check_no_stale_publication`: the 12 s end at the append, not the commit, and cover renewals. Changed after seed 86,746 failed | Accepted. **Less strict for commits**, but the old bound contradicted P1: an entry that may have been acknowledged must commit after any outage. What no longer counts is the time in the Raft model, where no product code runs. Two scripted tests cover the delayed proposal and the late commit |
| `check_rule_limit` accepts a 404 after an `expire` or `merge` event | Accepted for global rules, since any agent's event proves the commit. Tightened for local rules, and given a planted bug |
| `kill_two_leaders` replaces the killing of one leader | As strict: it contains the old fault. The successor has usually committed before it is killed |
| Replica tests wait for an empty write, not a barrier entry | As strict: both are committed after every saved rule |
| Evaluation regressions omit `--count 1` | Equal: that is the default |
| An attack under an override is `observed`, not `unmitigated`; an address range is a valid match; events are evicted by block | Changes of behavior, each still asserted exactly |
| The filter's generator also draws address ranges, and addresses on and beside their bounds | Stricter |
| The testbed's clock has whole milliseconds | It moves a recorded time by under 1 ms. The scorer is unchanged |

### Runs

All runs without a planted bug: a development build on a shared 8-core machine, at load averages of up to 60. The first two have the first version of the minority scenario.

| commit | seed | round trip, ms | s | faults | floods | writes | listings | P3 delay, ms | P4 delay, ms | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a5ed64c, sFlow fix | 11 | 40 | 213 | 141 | 53 | 2097 | 18089 | 1479 | 483 | Pass |
| same | 12 | 40 | 214 | 141 | 51 | 2070 | 15472 | 1101 | 293 | Pass |
| same | 1 | 40 | 70 | 40 | 15 | 624 | 6304 | 1532 | 528 | Pass |
| b483bfb | 13 | 40 | 239 | 159 | 57 | 2819 | 21704 | 1414 | 102 | Pass |
| same | 14 | 40 | 214 | 125 | 45 | 2143 | 18902 | 1477 | 590 | Pass |
| same | 15 | 40 | 219 | 159 | 57 | 2905 | 20735 | 1517 | 78 | Pass |
| same | 16 | 300 | 247 | 122 | 43 | 590 | 22204 | 2791 | 531 | Pass |
| same | 17 | 300 | 237 | 120 | 43 | 611 | 22310 | 2666 | 87 | Pass |
| same | 18 | 300 | 219 | 122 | 43 | 646 | 19974 | 2820 | 514 | Pass |
| fc087d7 | 21 | 40 | 249 | 159 | 57 | 2770 | 23387 | 1334 | 527 | Pass |
| same | 22 | 300 | 239 | 118 | 43 | 635 | 22308 | 2767 | 97 | Pass |
| 25c4f1a | 23 | 40 | 212 | 164 | 59 | 2745 | 20861 | 1480 | 523 | Pass |
| same | 24 | 300 | 223 | 125 | 45 | 649 | 21677 | 2852 | 520 | Pass |
| 7c77c3e | 25 | 40 | 58 | 40 | 15 | 863 | 5737 | 895 | 506 | Pass |

## Third check: host faults and maintenance

By a model that wrote neither the product nor the earlier harness.

### Audit at 0a6cc5c

Every required feature was built, and each listed operator report and openraft pitfall had a test. We read the tests of most reports, and matched the pitfalls by test name.

| gap | outcome |
| --- | --- |
| One of 100,000 simulator seeds broke P4 | Fixed; the seed is in the fixed set |
| The read barrier trusted one replica's clock, and nothing tested a clock that stops | Redesigned. The simulator and this check suspend hosts |
| fsync was tested only on the simulated disk, so removing the real `sync_data` failed no test | The power loss below |
| Key rotation had only unit tests, and a replica's stalled disk none | Scenarios below |
| Misaddressed Raft requests were refused but not counted | Counted |
| The parser of import lists had no fuzz test | Fuzzed |
| The barrier has no model check. The soak on starved threads and the larger models are not in CI | Still so |

`docs/guarantees.md` was narrower than necessary in two main respects, both since widened: it excluded any suspended replica, and P3 required a server to reach a
majority, where one replica with a leader suffices. Floods that imitate a transfer are a real miss of P4. We judged these conditions necessary: three leaders
that fail in a row, P5 over P4, each part of a split site counting its own share, and local rule IDs after a lost disk.

### Emulating the host

| option | outcome |
| --- | --- |
| A time namespace | Rejected on paper: its offset is fixed once a process has entered it |
| libfaketime, and a FUSE or device-mapper disk | Rejected on paper: they need packages, and the disks root |
| Fault switches in the product | Rejected: they would bypass the system calls that we wanted to test |
| A preloaded library, `host_faults.c` | Chosen. It needs only the C compiler that the build needs. It misses system calls that bypass the C library |

| fault | how |
| --- | --- |
| A suspended agent, leader or follower | SIGSTOP, and the stopped time is subtracted from the monotonic clock |
| Power loss on all five replicas | The library records each file's length at its last sync, and each directory's entries. The rest is discarded |
| Full or stalled disks: a whole site's, or three replicas'. The leader's stalled alone | Writes and syncs return `ENOSPC`, or block. An agent's disk excuses no delay |
| A starved agent or leader | It runs for 2% of each 100 to 900 ms |
| 10% datagram loss with a third of the site down; agents that reach only one follower | The conditions file. Such agents count as connected |
| Replacing the leader under a new name; `log backup`, five new disks and `log restore`; `log recover` without two replicas, which then return; three steps of key rotation | The manual's commands, during floods and churn |

| bug in the product | failed assertions |
| --- | --- |
| 0a6cc5c as it was: a suspended replica answers a barrier. Seeds 26 and 27 | `check_no_resurrection` 142 and 240, and two other checkers. Both seeds pass with the new barrier |
| Planted: appends are not synced. Seed 52 | `check_convergence` 901, and four others |
| Planted: the directory is not synced. Seed 53 | `check_convergence` 8,696, and four others |

`check_durability` saw neither lost sync, presumably because agents that are ahead of the log keep their rules.

### Findings

| what the record showed | cause | fix |
| --- | --- | --- |
| No write was answered for 17 to 20 s, although a follower was reachable. Seed 27, which no checker rejected; with the new `check_availability`, 11 of 24 runs | Under a one-way cut, agents heard the leader and kept sending to it | Agents probe the route of unanswered requests |
| Rules expired up to 1.24 s before their TTL, after all replicas had restarted. Seed 32, twice | A leader that had not yet applied its own log proposed its wall-clock time as log time | That time is ignored |
| `log restore` exited with an error, and took effect all the same. Seed 45, twice, at 300 ms | The replicas took the half-installed epoch for a lost majority, and started another | They wait 5 s |
| A cut-off agent restarted 3 s after its full disk had recovered, and enforced nothing. Seed 42, in one of three runs | A failure was reported to the node after a later write had succeeded and cleared the alert. It then wrote nothing for 5 s | A successful replacement clears the failure |

One fault was in the check. `check_published_or_refused` required an event for the victim's exact address, and so rejected a flood that a live, renewed /16 rule
covered (seed 31). It now requires that another site lists a covering rule and drops the flood, or that the attacked site reports a refusal. A second model reviewed that change, and judged it stricter.

### Review of the new barrier

A final answer rests on a quorum read that started after the barrier arrived, and on no clock. Provisional answers from a majority are sound unless a majority have lost clock time.
By reading, not run: three replicas are suspended together, one of them just after it has appended a withdrawal that the other two then commit. On resuming, all three answer below it.
Making each wait for its own log's tail would close that, but break P3 without a leader, so the manual states the condition.

### Changed tests

| change | verdict |
| --- | --- |
| Simulator: suspended hosts, a planted stale barrier, a wider `is_connected`, no early expiry | Stricter |
| Simulator: from seed 500,000, agents have 32 seed addresses, not 5. Changed after seed 520,219 failed | **Less strict**: every simulated server is then a seed, whereas 28 of a real 60 are not. It matches `init`, and P4 states the condition. Accepted as long as sweeps also include seeds from 400,000 to 499,999 |
| Simulator: the test of one webhook sender per site is replaced | Accepted. The logic moved to the agent, which has a test of a stopped sender |

### Runs

All runs without a planted bug, with a development build. Single runs were on a shared 8-core machine at load averages of up to 75; the others 26 at a time on a 32-core VM, for 200 s each.
The last delay is the longest time without any reply to a write. Counts are sums, and delays the worst.

| commit | seeds | round trip, ms | faults | floods | writes | listings | P3 delay, ms | P4 delay, ms | reply delay, ms | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0a6cc5c | 26, default test | 40 | 42 | 18 | 836 | 6,108 | 935 | 508 | | P2 broken |
| same | 27 | 40 | 96 | 40 | 2,203 | 13,312 | 1,058 | 544 | 19,361 | P2 broken |
| 7aebbb8 | 26, default test | 40 | 42 | 18 | 981 | 7,859 | 885 | 521 | | Pass |
| same | 27 | 40 | 99 | 42 | 2,182 | 12,645 | 641 | 442 | | Pass |
| same | 28 to 39 | 40 | | | | | | | 20,065 | 5 pass. Availability: 30, 35, 36. Durability: 30, 32. Publication: 28, 31, 39 |
| same | 40 to 51 | 300 | | | | | | | 20,263 | 3 pass. Recovery: 45. Availability: the other 8. Durability: 42 too |
| same | 45, to diagnose | 300 | 4 | 3 | 196 | 3,554 | 154 | 2 | 938 | Recovery |
| same | 32, to diagnose | 40 | 148 | 64 | 3,494 | 19,160 | 1,410 | 63 | 2,463 | Durability |
| same | 28, to diagnose | 40 | 150 | 68 | 3,052 | 18,799 | 1,297 | 528 | 3,164 | Not reproduced |
| same | 31, to diagnose | 40 | 139 | 58 | 2,927 | 18,870 | 1,034 | 522 | 19,924 | Publication, availability |
| f2e9909 | 30 to 32, 54 to 63 | 40 | 1,981 | 856 | 37,559 | 226,678 | 1,667 | 715 | 6,083 | 13 pass |
| same | 42, 45, 64 to 74 | 300 | 1,465 | 622 | 8,667 | 237,552 | 3,279 | 552 | 5,338 | 12 pass. Rules kept: 42 |
| same | 42, to diagnose | 300 | 99 | 42 | 583 | 17,267 | 1,783 | 523 | 5,611 | Not reproduced |
| af92127 | 1, default test | 40 | 43 | 18 | 847 | 6,725 | 770 | 521 | 3,839 | Pass |
| same | 75 | 300 | 116 | 50 | 639 | 20,329 | 2,573 | 57 | 4,871 | Pass |
| same | 76 | 40 | | | | | | | | An agent exited; see below |
| 4fb5704 | 76, to diagnose | 40 | 158 | 68 | 3,069 | 18,717 | 1,653 | 93 | 3,423 | Not reproduced |
| same | 77 | 300 | 114 | 48 | 674 | 20,278 | 2,799 | 54 | 4,692 | Pass |
| 8c55434 | 1, default test | 40 | 43 | 18 | 822 | 6,781 | 831 | 532 | 2,511 | Pass |
| same | 78 to 90 | 40 | 1,981 | 864 | 42,278 | 255,609 | 1,734 | 529 | 3,487 | 13 pass |
| same | 91 to 103 | 300 | 1,485 | 644 | 8,959 | 267,132 | 2,934 | 739 | 5,708 | 13 pass |
| 9b72ccd | 104 to 116 | 40 | 1,916 | 828 | 34,772 | 208,825 | 2,554 | 1,581 | 3,692 | 13 pass |
| same | 117 to 129 | 300 | 1,395 | 602 | 8,402 | 216,308 | 3,855 | 548 | 5,623 | 13 pass |

We lost the records of seeds 28 to 51 by releasing the VM before checking that they had been copied. One failure of each checker was reproduced and diagnosed;
that the others had the same causes is an inference.

**Seed 76 is unexplained.** After 197 s, an agent whose threads had all been seen stopped was gone when the harness came to resume it, with nothing in its log or the kernel's.
A stopped process runs no code, so we suspect a signal from another job on the shared machine, but found no sender. No checker ran on that record.

## Fourth check: upgrades, reboots, firewalls and many sites

By a model that wrote none of the product. P1 to P5 and the earlier workloads are unchanged. The design and the manual now also promise:

| promise | check |
| --- | --- |
| Ready means that every rule is enforced | `check_readiness`, in every run |
| An allowlist entry holds after a restart with any disk | `check_allowlist` now binds an agent to the highest revision that it ever had, not to its current one |
| A rolling reboot keeps every rule without the log. A site that reboots at once detects, holds back global drop rules and is not ready | `reboot_site_without_the_log`, also after an upgrade |
| One stale peer is no quorum | `wipe_agent_beside_stale_peer` |
| A hung sync and a corrupt `replica.log` raise alerts. An override survives one corrupt file, and its loss raises an alert | `stall_two_disks`, `corrupt_replica_log`, `corrupt_overrides` |
| An allowlist entry covers later fragments of its addresses and protocol, and no others | `drop_later_fragments` |
| A blocked leader port, and MTUs of 1,280 B in a site and 1,400 B at the leader or on every uplink, delay nothing past P3 and P4 | `firewall.rs`, with nftables. The floods must also be published or refused |
| A rolling upgrade from f28fe41 keeps P1 to P5, and `upgrade finish` is refused before its end | `upgrade.rs` |
| A flood above only the fleet's threshold is dropped within 3 s, and one site's finding reaches sites with 50 kpps, both without a majority. A withdrawal holds at every site | `exchange.rs` |

Not covered here: the 750 ms target of the exchange, lost aggregators, that half the fleet's threshold gets no rule, an agent's power loss with unsynced writes,
the kernel data plane, challenges, connection state, staged rules and named tokens. A 429 is now retried as a 503 was, since overload changed its status.

### Changed tests

| change | verdict |
| --- | --- |
| The simulator's and the testbed's checkers of P1 to P3 and the rule limit are merged | As strict, by reading them side by side: each old condition has a successor, and the simulator gains the checks of merges and 404s. A proposal's receipt is compared by ID and version only, since it may renew a wider rule |
| `can_merge` accepted a rule that only overlaps the merged one | **Less strict**, for a path that no node used. Restored |
| `can_merge` accepts the merge of an automatic churn rule | Accepted: such rules are new, and their records have no match |
| Simulator: P2 and P5 bind at every enforcement level, except after the one uncovered combination of faults | Stricter below full enforcement. But the exception was **wider than the manual's**: it held even if a peer with the change answered. It no longer does if that peer has a mark and a faultless path. With a further fault during the recovery it is still wider, and only the model check covers that |
| Simulator: P4 needs a quorum for a server without a mark, not one enforcing peer | Follows the design, and is stricter where no peer enforces. It also excused a server whose own port was blocked, which needs no inbound connection. Tightened |
| Simulator: a challenge counts as a drop | **Less strict**: it stopped any matching packet. Now only SYNs. The simulator still cannot tell a needless challenge from a drop, but this check can |
| Simulator: a leader whose port is blocked does not make a server connected | Accepted: the fault is new, and a reachable majority still does |
| Simulator: early expiry takes the TTL from log time; every agent has five seed addresses again; 31 more fixed seeds | Equal; stricter; stricter |
| `minority_of_replicas_answers_no_barrier` kills three peers and expects no enforcement | As strict: only a barrier could raise the level |
| `wiped_server_in_a_cut_off_site_...` expects every rule, and readiness at once | Stricter |
| `full_table_refuses_visibly_merges_and_is_repaired` has twice the rules, and the newest must be live | Stricter |
| The site tests' summaries are 13% smaller. Changed after four tests failed | **Less strict** while the detector's test allowed idle summaries of 1,200 B, at which chatter exceeds its limit. That test now allows 1,030 B. For attacks, the tests prove the limits only at the smaller sizes |
| Detector: the flood that differed only in its source networks now also lacks handshakes; the tunnel's transfer has one source port | **Less strict**, and accepted. The design now calls both old cases undecidable, with the opposite action |
| Detector: generated packets that run from the start are now dropped | A change of behavior, still asserted exactly |
| The log's and the replica's tests and fixtures | Equal: renamed calls, and new faults that are off by default |
| This check: `check_idempotency` skips loopback sources; the steps of a rotation are named | Equal: no write has such a source |

### Findings

| what the record showed | state at 7f2f663 |
| --- | --- |
| Steady ACK traffic, twice the threshold over 16 addresses, got drop rules about 1 s after start-up. We kept the workload: an empty baseline is no evidence of an onset | Fixed in the detector |
| After a whole site restarted, NTP reflection had no rule for 37 s, and a SYN flood of 40 B packets only a challenge | Fixed in the detector |
| A site's three servers restarted in turn during a flood, in a fleet that was seconds old. A second rule then dropped the victim's normal traffic | Open. Reboots, seed 1 |
| Withdrawing a local rule for one address also withdrew a covering /15 rule. Another site's flood then passed until it ended, 1.3 s later | Open. Host faults, seed 201 |
| Withdrawing a local rule ended its global copy, but not a covering /17 rule, so every agent kept dropping the flood | Open. Upgrade, seed 204 |
| At a mixed site, the old release kept its own variant of a withdrawn local rule | Open. Upgrade, seed 202 |

One fault was in the check: it asked an agent of the old release to withdraw a local rule of the new one, and rejected the 404.

### Runs

Development builds. The VM ran all 16 at once: 522 faults, 276 floods and 11,798 writes.

| commit | machine | tests | result |
| --- | --- | --- | --- |
| b030b95 to 025029d | Shared 8 cores | 8 runs | 1 passes. The others show the first two findings, the fault of the check, or a withdrawn flood that is still dropped |
| 025029d, with less normal traffic, to diagnose | The same | 3 runs | All fail. No write was answered for about 20 s in all three at once, so we suspect the machine's disk, but did not confirm that |
| 7f2f663 | The same, load 30 | Default, reboots, firewall, upgrade; seed 1 | 3 pass |
| 7f2f663 | 32-core VM | Host faults, reboots, firewall, upgrade; seeds 201 and 202 at 40 ms, 203 and 204 at 300 ms | 13 pass. Longest P3 delay 3.0 s; longest P4 delay outside seed 201, 1.1 s |

The test of floods at many sites was written before the exchange between sites existed, and is in none of these runs.

### After the fixes

At 975fb72, on a 32-core VM that also ran sweeps at low priority, the five tests ran with the four seeds above, and 19 of 20 passed. They include the three seeds whose
withdrawals had failed (`withdrawal-scope.md`). The false rule after a rolling restart did not recur, but its fix rests on a guessed cause.

Before the withdrawal fix, one more run (host faults, seed 1) left a flood undropped for 6.5 s, while a neighbor's rule was suppressed and the site's disks were stalled.
We infer that a wide rule was refused for overlapping the suppression. That seed has passed since.

| change, made after a failure | independent review |
| --- | --- |
| The check now finds the rule of the IPv6 victim | The test was wrong: it could never withdraw that rule. It is now stricter |
| The check now reads a destination range | The test was wrong: in host faults, seed 202, a global range rule did drop the flood. It is as strict. That seed, 201, 205 and 206 then passed |
| The simulator's held-rule service runs at 2% of the threshold, not 20% | Accepted. Its packets equal the flood's, and the exchange between sites must now drop those from 5% |

The check still skips its withdrawal if a flood's only rule has a prefix or a range. Two product changes came after these runs: the final status of a suppressed attack, and the atomic replacement of `directory.json`.

## Fifth check: long lists, sets, tokens, enrollment and reports

By a model that wrote none of the product. `tests/promises/features/` is a second workload under the same floods and faults. To repeat everything, as root:

```sh
.ci/promise-sweep FIRST_SEED MINUTES RELEASED_BINARY
```

The first workload lists every rule and event, which cannot keep up with lists of thousands. So this one has *registers*: three feeds, two sets, expiring imports, three single rules,
a token and an enrolled host. One client replaces each by numbered versions, with uneven sizes and rates, and retries with its `Idempotency-Key`. A third of the writes go to one agent.
Each agent is asked for its revision, and then which versions' packets it drops, which tokens it accepts and which hosts it lists.
Other clients act as a customer, search the history, read reports, and run `top` and captures. Enrolled hosts are paused, killed and wiped.

| variant | adds | in CI |
| --- | --- | --- |
| `features_keep_their_promises_under_faults` | Four phases, in 35 s | Yes |
| `sweep_features_under_every_fault` | Every fault and procedure of the third check. The keys rotate without restarts, and the leader is killed in each step | No |
| `sweep_features_behind_hubs` | 31 enrolled sites, so the fleet has hubs. A third of them fail at a time | No |
| `sweep_features_under_overload` | Replicas' links of 20 Mbit/s, and four clients with batches of 9,000. About a quarter of the writes get a 429 | No |
| `sweep_features_from_the_released_binary` | The rolling upgrade from 0.3.0. Clients that need level 4 start after it. No host enrolls, since `init` is not run | No |

### What is promised since 0.3.0

A name without `check_` is an ordinary test by the feature's author, which this check did not repeat under faults.

| promise | check |
| --- | --- |
| A confirmed feed, import, set, `payload` or `dns_name` rule, token or host is wholly in force from its revision, and at once on the confirming agent. That includes uploads and group commit | `check_saved_versions` |
| A replaced or expired entry, a revoked token and a revoked host never return, with any disk | `check_ended_versions` |
| Allowlisted traffic passes between the steps of a list and of its expiry, inside a set, and under `payload` and `dns_name` rules | `check_allowlisted_items` |
| A packet that is dropped before and after a feed or set is replaced is dropped throughout | `check_stable_items` |
| A 429 saved nothing, also in a batch | `check_refused_versions` |
| Overload refuses no withdrawal or revocation | `check_urgent_writes`. Their latency is only a benchmark's |
| P3 and P4 hold during long lists, under the egress budget, and when hubs fail | `check_convergence`, `check_time_to_drop` |
| An enrolled host connects, also after a wiped disk, a restore or a rotation. Every agent takes each step of a rotation, and the old token then ends | `check_recovery`, `check_convergence` |
| A revoked host gets no later change | `check_revoked_hosts` |
| A token with prefixes reads no other destination, server, user or token | `check_confinement`, on every string of 18 kinds of reply |
| It changes nothing else and captures nothing. Nor does a revoked token | `check_forbidden_requests` |
| Its quota holds for concurrent clients, and nothing is refused below it | `check_quota` |
| A search of the history finds an applied change, or has `has_omissions` or a later `recorded_since_unix_ms` | `check_history` |
| `explain --at` is right, or warns | `check_past_verdicts` |
| A rule's total counts nothing twice, and has every healthy server's packets or warns | `check_totals`. It excuses 5 s on each side of a fault |
| A report has each flood's incident, or says that it may not | `check_incidents`. Its totals: `flood_at_two_sites_is_one_incident_with_its_series_sources_and_rule` |
| `top` and captures have only matching packets, and every server or a warning. No valid signature is refused | `check_inspections` |
| A capture ends with its token, needs no log and no right clock, and is refused where the token is known to be revoked | Held once, in a script that is not in CI. Forged and repeated signatures: only the unit test in `authority.rs` |
| A flood that passed is not `mitigated` | `check_attack_status`, but only without a data plane. Otherwise `attack_whose_rule_came_after_its_saturation_is_not_mitigated` |
| An invitation works once. A site retires. A host that misses a rotation returns | `an_invitation_works_once_and_only_unchanged`, `hosts_enroll_rotate_every_key_during_a_flood_and_retire_by_site`, `a_host_that_misses_a_rotation_keeps_dropping_and_returns_but_a_copy_of_old_keys_does_not` |
| A label selects its sites | `a_label_selects_the_sites_of_a_rule_and_of_the_policy`. None under faults |
| Each source has its own limit | `each_source_has_its_own_limit_and_what_it_admits_matches_no_rule`. None under faults: `classify` passes such packets |
| FlowSpec routes spare the allowlist, and outlast speakers and the log. An allowlist entry ends a blackhole | `short_flood_is_limited_upstream_through_the_loss_of_speakers_and_the_log`, `a_blackhole_is_listed_recorded_and_ended_by_an_allowlist_entry`. No independent check |
| The rates of `top`; a 503 within 10 s; lists of 100,000 or more; any of the above in the kernel filter | None under faults |

`features/planted_bugs.rs` plants 26 violations in a correct record, at least one for each new checker. None was planted in the product, but the findings below are real ones.

### Findings

| what the record showed | cause | fix |
| --- | --- | --- |
| After all replicas had rebooted, every agent passed the addresses of both sets, until each set was replaced. The agents were ready, and listed the addresses. First run | Once log time lagged the wall clock, each snapshot's expiries were converted, and that rebuilt it without its sets. So every later restart had the same effect | The sets are kept |
| `explain --at` answered `pass` with no warning, for a time at which the whole site dropped the packet. Every fault, seed 2 | One inverted byte in a history segment reproduces it: a search skipped the rest of the file silently. That the seed had this cause is inferred from its corrupted disks | The server asks its peers, or warns. A file that is cut exactly between two records is still not noticed |
| Every agent dropped the victims' normal traffic for the rest of the run, also after a withdrawal. First workload, seeds 101, 121 and 123 | A site restarted in its first 3.5 s: the fourth check's find, whose cause had been guessed wrongly. 0.3.0 has it too | [`bugs/restart-at-start-up-gave-onset.md`](bugs/restart-at-start-up-gave-onset.md) |
| `explain --at` answered `drop` with no warning, for times up to 176 ms before the rule was sent. Seed 122 | Read from the record and the code: the rule came with a snapshot after an outage, and counted from its creation time, which is log time | Such a rule counts from the snapshot, within 3 s of its creation |
| `explain --at` answered `pass` with no warning, after the site's servers had been wiped, corrupted and restored. Seed 200 | A snapshot's entry lists no rules, so a rule that came with one is known only from its end. Losing that end too reproduces it; for the seed this is inferred | **Open**: `known_bug_past_verdict_has_a_rule_that_came_and_ended_with_snapshots`. Warning after every later gap would be right, but would affect most answers after a restart |

These failures were the check's own. Each change was made after a failure, by the check's author:

| failure | change |
| --- | --- |
| An agent accepted or refused a token up to 100 ms after its status showed the revision | The API caches its tokens for that long, well inside P3. They are read 700 ms after the revision |
| A revoked token worked at a cut-off agent that restarted with an old disk during the reading | The manual states that. Tokens and hosts are judged only if no restart overlaps the reading |
| A capture lacked two servers, with no warning. Twice | Both ended after the run's traffic. Those are discarded |
| A host was listed although its write had got a 429 | That was the reply to a later write, which only supplies a revision |
| A cut-off agent answered 404 to the revocation of a host that had joined meanwhile | It resolves names in its own directory. The client now retries |
| A report lacked a flood that had started 3 to 5 s before its `until_unix_ms` | That defaults to the time of the reply, which a missing site delays. The client now states it |
| A report lacked a site's floods, and did not call the site unreachable. Seeds 100 and 111 | The site's three disks had just stalled. A separate run showed that the report then names all three as missing, which the checker now accepts |

### Runs

Development builds on a shared 32-core VM. While the workload was written, 17 runs at load averages of 60 to 370 gave the first two findings and the check's own failures.
Two of them ran on 2 of those cores. The sweep at c9e38215 had seeds 100 to 134, three at a time, at load averages of 18 to 74. Six of its 35 runs failed, with the third and fourth findings and the last failure of the check.
Seeds 100, 111, 121 and 123 passed after the fixes.

After the last fixes, the sweep ran at dcc90cd7 with seeds 200 to 221, three at a time on 6 of those cores, at load averages of 25 to 81. Of its 22 runs, 20 passed.
Seed 200 has the open finding. In seed 211 the harness panicked when it wiped a host that had no directory, so no checker ran. With that fixed, the seed passed.
The other 21 runs had 665 faults, 343 floods, 22,959 writes and 103,830 listings. The second workload sent 194,773 requests.

| promise | violations | assertions |
| --- | --- | --- |
| P1: majority, durability, agreement | 0 | 46; 5,239,836; 69,114 |
| P1: saved and refused versions | 0 | 545,319; 993,563 |
| P2: order, no resurrection, suppression, ended versions | 0 | 94,752; 2,732,870; 72,717; 2,095,708 |
| P3: convergence, at most 2,404 ms | 0 | 176,817 |
| P3: no gaps, readiness, rules kept | 0 | 116,242; 67,055; 67,055 |
| P4: time to drop, at most 1,213 ms | 0 | 22,256 |
| P5: allowlist, allowlist in lists | 0 | 103,830; 1,445,708 |
| P5: rule limit, no silent loss, published or refused | 0 | 78,669; 59,988; 44 |
| Verdicts, steps | 0 | 66,735; 293,323 |
| Idempotency, invalid input, availability, recovery, urgent writes | 0 | 1,722,474; 234; 14,916; 21; 3,008 |
| Confinement, forbidden requests, quota, revoked hosts | 0 | 9,261; 1,420; 1,455; 52 |
| History, totals, incidents, `top` and captures, attack status | 0 | 261; 351; 3,794; 266; 143 |
| Past verdicts | **1** | 253 |

An answer that warns counts as an assertion that held. Under this many disk faults, about half of the past verdicts did so in the one run in which we counted.
