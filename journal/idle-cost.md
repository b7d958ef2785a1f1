# An agent's fixed cost

## Problem

Release 0.3.0 woke 61 times a second at an idle site of 60, and synced its rules file for every batch that ended a rule. Early rounds had already halved the
wake-ups. The targets were 25 wake-ups a second, 0.45% of a core and 1.2% more under attack, scaled to a machine whose empty wake-up takes 43 µs.

**The wake-ups are met, and both CPU targets are missed by a factor of two.**

## Method

`benchmarks/run agent-cost` reads procfs, so it measures any release. It times an empty wake-up beside the fleet. That took 24 to 28 µs on a 32-core VM, busy or idle, with
`nanosleep`, a timerfd or an epoll timeout alike. The study that set the targets had 43 µs beside the same unscaled 1.0 to 1.2% for 0.3.0. So its 1.1% is 2.0% here,
and the scale is harsher than it meant. Each row is one run of 60 agents. Only adjacent rows of a pair ran at the same time.

| | host | unscaled % | scaled % | added by an attack, scaled | wake-ups/s |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | busy | 1.21 | 1.98 | 0.99 | 61.2 |
| With early rounds | the same | 0.71 | 1.18 | 2.36 | 29.5 |
| With early rounds | busy | 0.58 | 1.03 | 2.06 | 29.9 |
| Ticks start rounds; no polling for members | the same | 0.53 | 0.90 | 2.04 | 22.8 |
| All changes | idle | 0.50 | 0.91 | 2.79 | 20.4 |

An attack adds more than in 0.3.0 mostly because the idle cost fell: the totals under attack are 1.8 and 2.1% unscaled.

## What each change gains

The changes affect different threads, so one comparison separates them.

| change | thread | wake-ups/s, before and after | unscaled % |
| --- | --- | --- | --- |
| Every second tick of the log starts the quiet round, in place of its timer | control | 25.5, 20.2 | 0.565, 0.519 |
| The members arrive through a channel, in place of a poll every 3 s | api and enforcer | 3.2, 1.6 | 0.012, 0.005 |
| The directory's thread checks every 4 s | directory | 1.0, 0.25 | 0.004, 0.001 |
| The storage thread has no timeout without a failed write | storage | 0.2, 0 | |
| Shared headers are selected, not sorted | control | | Its profile share was 2%; not measured alone |

All servers get a tick at nearly the same time, so the round needs no message of its own and no new format. A round starts with the first tick between 180 and 220 ms after the last.
The combiner must not solicit the servers whose tick is still on its way.

## Where the rest goes

From a profile of the control thread, which has 98% of the idle time. An ordinary wake-up costs 260 µs, ten times the empty one, because the caches are cold.

| work | share |
| --- | --- |
| Receiving and relaying ticks, with TLS and the test fleet's link emulation | 19% |
| Scoring and storing 1,000 samples a second | 13% |
| The detector's round: index of the history 6%, probes 3%, the rest 4% | 13% |
| Mining false alarms | 3% |
| Building, sending and receiving summaries, with their system calls | about 15% |
| `epoll_wait`, the event loop and the remainder | about 37% |

Under attack a site runs 20 rounds a second. Deciding takes 21% of the time, and mining 10%.

Not built:

- **Quiet rounds of 500 ms.** A flood that raises no alarm would wait 150 ms longer.
- **Every second tick only.** It would save at most 14% (computed), but leave 100 ms of margin before a relay counts as silent, instead of 200.
- **Rounds of 100 ms once every attack is mitigated.** That should halve the cost of a lasting attack. It is safe only from 2.5 s after a rule, when alarms cover that service again,
  and the benchmark starts a flood every 3 s.

`scenarios/scale/test-fleet-2gpps.toml` still failed 3 of 3 runs on a 32-core VM that ran nothing else, with late revisions in all, late floods in one and failed writes in two.
Each run used about 2,000 s of CPU, and the VM's cores waited 24 to 190 s for the host's.

## Group commit

A batch that only renews or expires drop rules waits until 450 ms after the last commit. Any other step ends the wait. The order of sync, mark and filter is unchanged, so the reboot rule is too.

Three agents on a busy machine, with 300 expiries a second in ten batches; two runs side by side with the version before. The newer one also has a changed filter, so only the wake-ups are the group's own.

| | wake-ups/s of storage and enforcer | their % of a core | an expiry is late by, median and worst | a withdrawal, after the agent that took it |
| --- | --- | --- | --- | --- |
| Before | 41.4-41.7 | 0.39-0.41 | 52-64 and 117 ms | at most 2 ms |
| After | 14.9-15.3 | 0.13-0.14 | 246 and 560 ms | at most 0 ms |

**It gains nothing in the benchmark's two loads**, where every batch has a withdrawal or a new flood's rule. Writing and syncing cost 0.28% of a core and 44 wake-ups a second in the operator load.

A stored horizon would remove most of those syncs: the disk says in advance that changes up to some revision may have been applied, and a rebooted server enforces no global drop rule below it.
It was rejected by reasoning. A server that loses power as its site is cut off could never reach its horizon, so it would lose its rules until the log returns. Today a quorum of peers restores them.
