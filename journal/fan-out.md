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

## Misses

- **18,000 subscribers at 3,000/s do not fit on 32 cores.** 6,000 take 17 to 20 cores, mostly cache misses in
  their separate tables. Without tables on the servers that cannot relay, 18,000 keep up with 1,500/s on 28 cores,
  and still not with 3,000/s. The replicas need 1.2 cores to feed 600 relays at 3,000/s, so the open question for
  more machines is only the subscribers' sum.
- **A whole fleet reconnecting** (3,600 subscribers at 300 sites, cut off for 10 s) is current in 2.7 s at 300/s, but
  in 11.2 and 11.6 s at 3,000/s. I blamed a 10 s penalty for stale upstreams and unfair scheduling in the driver;
  changing both gained nothing. The CPU totals suggest that the shared machine was saturated.
- **Half of etcd's p99** with no WAN and 120 watchers: 3.6 ms against 4.5 ms. About two thirds of our median is the
  commit, with its fsync. One Tokio worker instead of eight cut the replicas' CPU by a third and left the latency alone.
