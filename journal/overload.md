# An outage that outlasted its cause

## Problem

One ten-minute run on an 8-core VM at a load average of 25 failed 273,766 writes, 71,022 of them withdrawals or new floods, at a burst
of 30,000 operations/s. Six repetitions failed none. The replicas' logs were thought to be off; in fact `--verbose` printed nothing.

## Reproduction

`flooddrop-fanout run --sites 1 --servers-per-site 3 --wan-rtt-ms 200 --live-rules 100000 --duration-s 28 --burst-operations-per-s 30000`,
with a temporary line for each change of the writer's route. What the repetitions had lacked was a trigger. On the same VM at a load average of 35,
**one 1.2 s SIGSTOP of the replicas** failed 283,215 writes and 68,770 withdrawals, which is the original signature. A new leader was elected within 2 s and stayed.
Yet writes failed for 20 s more, while the writer changed its route 38 times and retransmitted 1.9 million requests. That the original run had this cause is an inference from the counts.

I had expected an election storm. There was one too, but it needs a slow disk.

## Causes

1. **A retry storm that sustains itself.** Each change of route sent the whole backlog again, up to 110,000 requests. On a starved CPU, encoding or admitting
   them takes longer than the 300 ms after which an upstream counts as silent, which is the next change of route. Followers forwarded their copies to the leader.
   Now a new route gets 4,096 requests of each priority, and four more for each reply. A route that an agent returns to is not sent what it already has.
2. **Slow commits moved the route.** Leader and followers both reported "no leader" 500 ms after their last entry. Followers apply it later, so for a moment only
   they looked usable. The leader now waits 1 s.
3. **Requests went stale in the queue.** This one came with the window. After a long election it held the oldest requests, which timed out before their replies, so it never grew.
   Once the oldest has used half of its timeout, the newest go first.
4. **No election completed on slow disks.** It takes four syncs in sequence, and openraft starts the next after 0.6 to 1 s. With 600 ms a sync, the term rose from 1 to 8, and a leader
   appeared only when the disks recovered. A replica now refuses to request or grant a pre-vote for ten times as long as its last vote took to save, up to 6 s. On a healthy disk that is about 10 ms.

## What each change gained

The same command on a 32-core VM, with twelve trials at a time. Failed withdrawals and new floods of 118,000, in three runs. Slow syncs came from a preloaded library, and lasted 18 s.

| Fault | Before | Window (1) and backoff (4) | And no repetition on the same route, and (2) | Final: (3), the probe, and Raft on one thread |
| --- | --- | --- | --- | --- |
| Replicas, writer and a busy loop on one core | 67,294, 77,459, 72,935 | 58,463, 8, 5 | 1, 1, 1 | 0, 0, 14,261 |
| 600 ms a sync: all failed writes, which are overload refusals | 124,000-135,000 | 125,000-133,000 | 81,000-89,000 | 80,000-82,000 |
| The same, and a pause of 1.2 s | 84,338, 84,574, 82,032 | 88,605, 88,242, 89,046 | 21,170, 86,616, 86,623 | 67,421, 69,030, 66,981 |
| The pause alone, with spare CPU: all failed writes, likewise | 54,000-59,000 | 60,000-67,000 | 62,000-66,000 | |

The last row is the cost: the window needs two or three round trips to open, and routine writes are refused meanwhile. In the third row the backoff gained nothing
until (3) was fixed, although the log showed one election instead of seven. With (3) alone added, it was 49,175, 65,590 and 35,030. That row is still an outage: on such disks the log had no leader for 9 s,
which is the requests' timeout. The 14,261 had no election, and latencies past that timeout, so the writer itself had fallen behind.

The tests of the window, of (3) and of (4) were each run with their fix disabled, and failed. The first version of the election test, with 700 ms syncs and 60 s to succeed, passed without the fix; it now uses 1 s and counts terms.

## Rejected

- **Exponential backoff of elections.** A second real leader failure would wait longer, and P3's 5 s must cover two.
- **Delaying pre-votes instead of refusing them.** openraft counts a late grant in whatever round is running, so they would disrupt at the same rate.
- **Answering heartbeats without waiting for the disk.** I had assumed that they wait. By openraft's source they do not.

## A route that only sends

The promise check found that agents kept writing to a leader that they heard but could not reach, until it closed the idle connection after 20 s. A timeout on requests would fire under overload,
and feed the storm. So while an agent has requests pending, it sends a probe behind them, which the upstream answers without consensus. After 1.5 s, plus 0.5 s for each MB ahead of the probe, that route ranks last and all others are probed together.
A relay whose own route has failed stops answering. The stream stays where it is, since it works.

## Limit

The lease is fixed at 1 s. While no majority answers a heartbeat in that time, there is no leader. Replicas that were stopped for 400 ms of every 500, over the emulated WAN, committed almost nothing.
