# Delivering the log to 18,000 servers

**Problem.** 3,000 operations a second to 18,000 servers is 54 million deliveries a second, and a failed relay
or leader may cost little of the 500 ms in which a rule must spread.

Unless marked as virtual time, figures are from `flooddrop-fanout run` on a 32-core VM, with five replica
processes, TLS on loopback and an emulated 200 ms round trip. They are single runs unless a range is given.

## Where the first version falls behind

At the tag `baseline`, with 100,000 rules and equal shares of creations, updates and withdrawals:

| Offered, to 6 subscribers | Saved | Write to slowest server, p99 | Withdrawals, p99 |
| --- | --- | --- | --- |
| 55,000/s | all | 471 ms | 469 ms |
| 70,000/s | 92% | 877 ms | 482 ms, none refused |

It falls behind at about 61,000 operations a second. That is the admission limit (41,000 creations and
updates), not the CPU: the replicas used 2.7 cores. The current version has the same limit.

Its real limit was the number of subscribers: trials with 6,000 and 18,000 never finished. The larger held
818,000 sockets after 45 s, and the number was still growing.

## The reconnect storm

I suspected the protocol alone, but a profile of a small trial showed P-384 arithmetic. rcgen and rustls both
default to it, and `ring` takes milliseconds for it. Handshakes missed the 2.5 s timeout, the servers judged
themselves isolated, and each opened 13 connections at once.

Two changes, not measured apart: P-256 certificates with X25519, and servers past rank 8 probe one replica at a
time. Then 6,000 subscribers started in 1.8 s, and 18,000 in 9 to 19 s.

## Batching

A send costs a relay about 30 µs on this VM, nearly whatever its size, so the batch rate sets the cost.

| Longest batch | Deliveries per server core-second (120 subscribers, 3,000/s, no WAN) |
| --- | --- |
| 25 ms | 369,000 |
| 50 ms | 533,000 to 590,000 |

100 ms would save more, but a write would then take over 500 ms to reach the slowest server. An interval that
grows with the rate would also throttle clients that wait for their replies (64 of them to about 2,200/s,
computed), so a 3 ms pause in arrivals ends a batch.

## Failover, in virtual time

From the fault and a proposal at the same moment, until every running server has the rule. The floor is 400 ms,
and the membership protocol gives no help.

| Fault | First version | Now | Change |
| --- | --- | --- | --- |
| None, or one relay | 408 ms | 406 ms | |
| Both relays killed | 414 ms | 414 ms | Standbys already have connections |
| Both relays paused | 920 ms | 766 ms | An upstream must answer a subscription within 100 ms, so the second relay costs less |
| Relays and standbys killed | 1,404 ms | 1,008 ms | A refused connection removes the peer from the ranking at once |
| The first 20 of 60 killed | not run | 1,016 ms | The same |
| Snapshots over the WAN when a site of 60 reconnects | 6 | 1 or 2 | See below |

The last 600 ms with all four killed are TCP, TLS and the first status. Sending requests to every replica before
that status would save 200 ms; it is not built.

Delaying the standbys did not remove the extra snapshots, as I had guessed it would. Subscriptions left over from
the start of the partition made standbys fetch, and a relay that began on a follower fetched again from the leader.
Servers now leave an isolated peer, finish catching up where they began, and wait 25 ms per rank.

Escalating on a timer alone was rejected on paper: each election would make every site open WAN connections.
Relays instead say whether they reach a majority of replicas, and an election costs no handshake.

## Misses of the second version

- **18,000 subscribers at 3,000/s do not fit on 32 cores.** 6,000 take 17 to 20 cores, mostly cache misses in
  their separate tables. Without tables on the servers that cannot relay, 18,000 keep up with 1,500/s on 28 cores,
  and still not with 3,000/s. The replicas need 1.2 cores to feed 600 relays at 3,000/s, so the open question for
  more machines is only the subscribers' sum.
- **A whole fleet reconnecting** (3,600 subscribers at 300 sites, cut off for 10 s) is current in 2.7 s at 300/s, but
  in 11.2 and 11.6 s at 3,000/s. I blamed a 10 s penalty for stale upstreams and unfair scheduling in the driver;
  changing both gained nothing. The CPU totals suggest that the shared machine was saturated.
- **Half of etcd's p99** with no WAN and 120 watchers: 3.6 ms against 4.5 ms. About two thirds of our median is the
  commit, with its fsync. One Tokio worker instead of eight cut the replicas' CPU by a third and left the latency alone.

## Fitting 18,000 subscribers at full churn

**Roofline.** 32 cores leave each subscriber 1.78 ms a second, or 590 ns per delivery. A cache miss costs up to 350 ns
on this VM, and each subscriber's memory is cold at every batch. A tick with no changes costs about 75 µs, send and
receive together, half of it in the kernel. At 20 batches a second that alone is 84% of the machine.

Cores for relays and subscribers, with 6,000 subscribers, 3,000 rules and 3,000 operations/s:

| Step | Cores | Note |
| --- | --- | --- |
| Before | 17.6 | 25.7 on another VM of the same kind |
| A table without allocation ([rule-table.md](rule-table.md)) | 13.9 | |
| 100 ms batches, no connection buffers, frames relayed as they came, less history, and a signature per batch | 14.9 | Not measured apart. By the profile, the signature took 3.7 |
| A page lookup without a search, and a slower sweep | 15.1 | On another VM, so their gain is not shown here |
| No signature check ([stream-signature.md](stream-signature.md)) | 9.1 | Same VM as the row above. More than the profile had predicted |
| A process per site, in the benchmark | 7.9 | Socket buffers stay in one core's cache |

That is 440 ns per delivery, of which about a third is the kernel and a quarter the table. I considered running all
connections in one task. The channels that it would remove were about 10 µs of a batch's 130, and replicas would
lose their parallel encryption, so it is not built. Huge pages gained 3%, within the noise.

**The last obstacle was the VM.** With the CPU time in budget, 18,000 subscribers still lagged by 25 s. A third of the
profile was the kernel clearing new pages: the host backs guest memory on first touch, and the heaps grow by 7 GB in
the load's first 3 s. The backlog then needs more memory still. With a ramp of 25 s, p99 was 853 ms, probably because
the relays' histories were still filling. With 70 s it was 359 ms.

**The fleet that reconnects** had the same cause, made worse by the benchmark: each subscriber decoded its whole backlog
before dropping any event. It took 5.5 and 6.8 s, with half of the profile in page clearing. With that fixed it takes 4.2, 4.5 and
5.3 s, on another VM. A backlog also needs a signature check per batch, about an eighth of that profile.

## Pacing

| Problem | How I knew | Change |
| --- | --- | --- |
| 20 batches/s at any rate over a WAN | 1,000 agents spent 8 cores on 200 writes/s | Half of the commit latency instead of a quarter. A write's p99 rose from 493 to 538 ms. The target runs from the commit, so I had been wrong to reject this above |
| A withdrawal would then wait 100 ms | By design | The first in 100 ms waits 4 ms. More frequent ones are churn |
| p99 of 52 to 185 ms with a median of 8, at 1,200 subscribers and 1,000/s | Reasoned: the measured rate needs 250 ms to rise, and until then there are 800 batches/s | At least 75 µs per relay between batches: 19, 20 and 43 ms, on another VM |
| Ten operations every 3.3 ms ended nearly every batch | 274 context switches/s per agent | Once a second the leader ignores pauses, and goes on while writers keep sending. A writer that waits for replies loses 1% in the unit test |

## Latency beside etcd

At low load half of etcd's p99 is out of reach. For 120 watchers at 300/s it would be 2.1 ms. The third of five
concurrent fsyncs alone takes 0.74 ms (p99 1.47), a relay's 29 sends about 0.7 ms, and the path has 13 thread wake-ups.

| Tried | Result |
| --- | --- |
| A preallocated log file; direct I/O (both in a test script) | Medians of 0.70 and 0.60 ms against 0.74, but no gain with three writers. Not adopted |
| Replicas on tmpfs, to find the disk's share | Median 3.1 ms against 3.8 |
| One or two Tokio workers instead of eight | 3.6 and 3.5 ms against 3.8. Not adopted: snapshots for 600 relays would share those threads with heartbeats |

The advantage comes with load, since etcd sends every event to every watcher from its five members.

## 300 sites, one flood

The existing test proposed one identical match. Real detectors derive different ranges from their own samples, and
the log never widens a rule, so I feared dozens. `one-flood-everywhere.toml` made 308 automatic rules, local ones
included, and at most 3 were live in the log.

## Two ten-minute runs on a shared machine

Both had 100,000 rules, 3,000 operations/s, a burst of 30,000/s and a site cut off for 600 s. The 8-core VM had a load
average of about 25 from other jobs.

- With 60 servers per site, all 2,145,621 writes were saved, but the site needed 11.0 s and four WAN snapshots. I suspect
  that 29 subscribers applying snapshots on one thread made them change upstream. With 16 per site it took 1.2 s and two.
- In that second run, 273,766 writes failed, 71,022 of them withdrawals or new floods. The counts fit one outage of about
  18 s that covers the burst. **The cause is unknown**: the replicas' logs were off. Six repetitions of the burst on the
  same machine refused no withdrawal, though one fell 2.6 s behind, so I suspect CPU starvation. Priority ends where
  consensus begins: a withdrawal waits for the entries that a starved leader has already proposed.

That cause was found later: see [overload.md](overload.md).

## Shorter batches for a small fleet

At 3,000/s with no WAN, our p99 is ten times etcd's, because a batch lasts 100 ms whatever the fleet's size. To see what an interval that follows the size could gain, I varied it for 120 watchers
(one 4 s run each; etcd had 11 ms and 27,000 to 34,000 on VMs of the same kind):

| Interval at 3,000/s | p99, ms | Deliveries per server core-second | Before Raft had one thread, on another VM | Subscribers' cores |
| --- | --- | --- | --- | --- |
| 100 ms | 105 | 420,000 | 393,000 | 0.24 |
| 25 ms | 29 | 304,000 | 214,000 | 0.42 |
| 6 ms | 15 | 172,000 | 101,000 | 0.85 |
| 2 ms | 11 | 95,000 | 56,000 | 1.78 |

No interval meets both targets. Half of etcd's p99 needs at least 400 batches/s, for which the relays' sends alone take the 1.2 cores that ten times its deliveries allow. 25 ms would still miss, and every agent would pay
for four times as many batches out of a CPU budget that is nearly spent. New floods and single withdrawals wait 4 ms either way. The interval stays.

## Raft on one thread

That trial showed 10 ms of replica CPU for each batch, a fifth of it in task switches: 127 per batch on five replicas. Raft's tasks moved between eight workers, and each change of its metrics woke the service's thread.
Raft now has the main thread, and tells the service only of changes of role. Handshakes and agents' connections keep the workers, which removes the objection above.

| 120 watchers, 300/s, three alternating runs | Before | After |
| --- | --- | --- |
| Replicas' cores | 1.59, 1.59, 1.78 | 1.16, 1.14, 1.21 |
| Median, ms | 2.6, 2.6, 3.1 | 2.8, 2.8, 2.9 |
| p99, ms | 3.5, 3.4, 4.2 | 4.1, 3.9, 4.0 |

Switches fell to 68. I had expected lower latency, and it is the same or slightly worse, perhaps because the leader now writes to its four followers in turn. At 3,000/s there is no gain. I kept it for the CPU, and because no reconnect storm shares a thread with heartbeats.

## The fleet that reconnects, again

It still misses 5 s. Three runs took 9.6, 7.3 and 5.5 s, which looked like a regression, but alternating runs showed none: 9.4, 5.1 and 5.6 s at 0241d86, and 6.0, 5.6 and 5.2 s now. The first run on a
VM was the slowest both times. In one profiled run of 10.5 s, the kernel spent 39% of all time clearing pages.

At 100 operations/s, with hardly any backlog, it takes 3.0 s. That is probably the handshakes: eight servers of each site connect to all five replicas, 12,000 in all. Letting ranks 4 to 7 probe one replica
at a time would remove 40% of them, but lengthen the search when only some paths work. It is not built.
