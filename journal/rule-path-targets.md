# The rule path's targets under overload and imports

## Problem

After [the feedback loops](rule-path-feedback.md) were closed, an urgent change still missed 700 ms at p99: 764 to 795 ms at tenfold overload, 2,055 ms on 20 Mbit/s, and 3,704 to 7,411 ms during an import.

**Method.** `benchmarks/run rule-log-overload` on an otherwise idle 32-core VM: 300 sites of 4, overloads of 6 s. A figure is the worse p99 of floods and withdrawals, in ms, in one run.

## Each change by itself

| Change | Tenfold overload | The same on 20 Mbit/s | Import |
| --- | --: | --: | --: |
| [Lists in steps](stepwise-lists.md) | 800 | 8,868, with an election | 976 and 1,763; neither got its reply in 9 s |
| A site gathers routine requests from 6 pending instead of 32, and lists start more slowly | 759 | 1,283 | 1,367 |
| Tried: a target delay of 20 ms instead of 40, with a sixth of the allowance for noise | 683 | 901 | |
| Tried: that, and a gain of 2 instead of 4 | 723 | | 1,046 |

The last two were too slow in virtual time: with the lower gain, 10,000 writes a second on a fast link were refused, and at 20 ms an import on a loaded 100 Mbit/s link outlasted its 9 s.
So the target is 30 ms, the gain stays, and both the target and the lower allowance apply only while urgent writes keep arriving. An overload then gets fewer routine writes through: 76 to 79% are refused, instead of 67.

## Result

| Trial | Target | Runs | Other |
| --- | --: | --- | --- |
| Tenfold overload | 700 | 643, 644, **804*** | Normal after 0.7 to 2.0 s |
| The same on 20 Mbit/s | 700 | **941, 1,018** | Normal after 4.9 and 4.7 s |
| Import of 100,000 | 700 | **809, 852, 907*** | No write refused. It took 10.9, 10.0 and 33* s, with retries |

A star marks a run in which the VM waited 100 to 600 core-s for its host.

## Where the time goes

One run each at 53e87bdd with [a patch that prints the phases](rule-path-phases.patch), on an otherwise idle 32-core VM. Phases are the means of the slowest 2% of urgent writes, in ms.
*Waiting* is the mean number of subscriber threads that were runnable and had no core. The first phase is calibrated so that the quickest write takes one WAN delay.

| Trial | Until the leader's command | To the first hub | To half of the servers | To 99% | p99 | Sites' cores; waiting | Leader, Mbit/s |
| --- | --: | --: | --: | --: | --: | --- | --: |
| The limit, with a hub | 100 | 300 | 100 | 0 | 500 | | |
| Steady, 600 s | 197 | 313 | 115 | 14 | 636 | 8.8; 54 | 14.5 |
| 1,000 sites of 2 | 196 | 319 | 118 | 18 | 650 | 12.4; 129 | 17.7 |
| 20 Mbit/s, before the overload | 198 | 329 | 118 | 18 | 662 | 9.8; 13 | 14.1 |
| Its first 2 s | 171 | **672** | 116 | 13 | **970** | 10.5; 27 | 13.0 |
| Its next 4 s | 144 | **594** | 109 | 8 | **855** | 11.0; 27 | 13.8 |
| Import, the first 2 s | 217 | **469** | **402** | **386** | **1,473** | 17.8; 145 | 48.8 |
| Its next 8 s | **746** | 394 | 125 | 30 | **1,279** | 18.1; 225 | 26.9 |

- **Without overload**, the largest loss is the wait for the next command, up to 100 ms. A shorter interval would wake every server more often. The whole trial of 1,000 sites gave 658 ms, so it now meets its target.
- **Ten minutes of full load** had no election and no failed write, at an election timeout of 600 to 1,000 ms. The slowest withdrawal took 698 ms. On a host that left the whole fleet 5 cores, leaders changed within a minute.
- **On 20 Mbit/s** all of the excess lies between the leader's command and the first hub, so in the commit and the stream on the leader's link. That link carried only 13 to 14 Mbit/s and 6,300 packets a second, and dropped none.
  But the shaper charges a short packet as 250 bytes, and its queue serves in order of arrival, so the leader's priorities do not reach it.
- **The import** was slower than in the runs above: 1,423 ms over the whole trial, and 16.6 s. Its worst seconds are those in which the sites used 25 to 26 cores, at its start and after its retry.
  While they used 16 to 17, the slowest write of a second took 700 to 800 ms. The 746 ms before the command were not traced, and no second run showed whether the result is noise or a regression.
- **The 503 after 9 s** stays, because the API promises an answer within 10 s. A retry continues the upload.

## What stands in the way

- **The import.** A subscriber spends about 1 µs on each rule, and 37 of them share a core. At 10,000 changes a second the sites use 18 to 22 cores instead of 9, and each batch waits for them. With 40 sites of 4, before the last change, p99 was 618 ms, and the import took 5.7 s.
- **20 Mbit/s.** The normal load alone takes 14 to 15 Mbit/s and 6,000 of the 10,000 packets a second, and single writes already took 790 to 910 ms before the overload. The leader would have to send less for each write.
- **Five WAN delays.** No hop was removed. These options were judged on paper:

| Option | Why not |
| --- | --- |
| Relays stream from the leader | 132 Mbit/s at the leader, against a target of 40 |
| The leader sends only a flood's batch to every relay | A relay needs the batches before it, which under churn are still on their way: about 3 MB for 300 sites |
| Enforce the rule ahead of the stream | It could overtake an allowlist entry that the log saved first |
| Hubs pass on uncommitted batches, and the leader sends each relay only the signature | Safe, and 100 ms less at a uniform round trip. It needs a second, speculative state machine at the leader, and on the world map a hub costs only 17 ms |

A site that the flood reaches does not wait for these hops: it gets a [hint](hints.md) after one.
