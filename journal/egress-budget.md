# An egress budget that needs no setting

## Problem

The leader limited routine writes by count: a window of at least 1,024 in consensus, and 2,048 in a command. Nothing limited bytes.
On a slow link, the stream and the replies queued ahead of Raft and of urgent changes, and the timeouts that followed added load.
A prototype with a configured rate worked, but no operator knows the right rate, and it counted only the stream.

## Design

| Part | File | What it does |
| --- | --- | --- |
| Window | `server/egress_budget.rs` | Estimated egress bytes per round trip, paced by a token bucket. It doubles per round trip until delay appears, and is stable at 40 ms of queueing |
| Signal | `server/latency.rs` | Commit latency, plus the median subscriber's acknowledgement, each above its own minimum. After 1 s above the target, routine writes pause, and the next sample becomes the minimum |
| Order | `server/fair_queue.rs`, `quota.rs` | Three classes, fair queueing by bytes between sites, and a quota that makes a site's first rules urgent |
| Refusals | `server/admission.rs`, `client/send_window.rs` | The leader's refusals spend the budget. An agent that was refused limits its unanswered requests to its recent throughput |
| Raft | `command.rs`, `net/socket.rs`, `replica/service.rs` | Entries are compressed, heartbeats and votes have `SO_PRIORITY`, and committed entries are applied before agents' requests are read |

It replaced the commit window, the limit on the queue's age, the full-batch interval and the interval per relay.

## What each change gained, in virtual time

`tests/rule_log/egress.rs`: 16 sites on the leader, a 200 ms round trip, one unbounded FIFO of 20 Mbit/s, and 25,000 to 30,000 writes/s offered for 12 s.
Its addresses are consecutive, so they compress too well. The figure is the worst urgent write, from its submission to its reply. Without load it is 490 ms.

| Step | At the onset | Later | Note |
| --- | --- | --- | --- |
| Window on commit latency, tripling; refusals at once | over 1 s | 700 ms | The FIFO held 1.4 s: 8,000 refusals left in one burst |
| Refusals paced; doubling per commit | over 1 s | over 1 s | The stream's bytes leave a round trip after the entry's, so the loop is twice the commit latency |
| Doubling per whole round trip; halving at the first delay | 930 ms | 750 ms | An agent's limit fell to 4, the link went idle, and the window overshot again |
| The limit follows throughput; growth of 8% near the last congestion; target 40 ms | 790 ms | 600 ms | |
| Subscribers' acknowledgements | 490 ms | 510 ms | A burst's own delay now slows growth before a queue forms |
| Entries compressed | 970 ms | 660 ms | A step back: replies now dominated each burst, and left after the batch that is acknowledged |
| Replies before their batch | 550 ms | 610 ms | |

With Raft in a queue of its own, no delay precedes the limit, and the onset costs 820 to 920 ms once. A shaper with a large burst should do the same.

## Measured

`benchmarks/run rule-log-overload`: 300 sites of 4 servers on a 32-core VM, 200 ms, 3,000 changes/s and tenfold for 10 s. One run each, so differences of 100 ms mean little.
Latency is the p99 of withdrawals, to 99% of the servers; it is about 640 ms without overload. No run had an election but the leader's kill, which had one.

| Link, Mbit/s | Variant | Withdrawal, ms | Urgent writes lost | Normal after | Stolen CPU, s |
| --- | --- | --- | --- | --- | --- |
| 500 | | 828 | 0 | 0.8 s | 7 |
| 100 | | 725 | 0 | 1.0 s | 1 |
| 500 | The leader killed, no overload | 2,686 at most | 0, and no routine one | 2.5 s | 2 |
| 20, and 10,000 packets/s | | 915 | 0 | never | 20 |
| 20 | | 1,727 | 0 | never | 352 |
| 40 | | 1,139 | 0 | never | 345 |
| 40 | No budget | 20,567 | 22% | never | 744 |
| 40 | No throttle at agents | 1,057; 33% of routine writes got 503 | 0 | 5.8 s | 69 |
| 40 | No acknowledgements | 1,665 | 0 | 0.5 s | 3 |

The rows with much stolen CPU cannot be compared. The same switches in virtual time gave 4,790 ms without the budget and 980 to 1,710 ms without acknowledgements.
Without the throttle, 100 writes a second were still saved after the overload had ended.

**A wrong guess: that the lesser of two samples filters noise.** With a quarter of the CPU stolen, latencies scattered far above their minimum. The budget fell to its floor and refused half of the
normal load on a 500 Mbit/s link. The target now rises with the mean fall between samples, which a standing queue lacks. In virtual time, 200 ms of jitter refused 23% of the normal load before, and none after.
The table predates that change.

**What stands in the way at 20 Mbit/s.** The normal load alone takes 16 Mbit/s in 8,000 to 9,000 packets/s, most of them short: a reply and a TCP acknowledgement for each write, probes and statuses.
With the packet limit that exceeds the link, so routine writes stay slow after the overload. Replies inside the stream, or one probe a second, would remove many of those packets.
The p99 is set by the overload's first two seconds, in which 30,000 requests a second arrive and must be acknowledged and refused.

## A proposal's cost at one destination

`plan_proposal` decoded every automatic rule of the destination, up to 1,024, for each of three lookups. The index is now a tuple space search (`prefix_map/match_index.rs`),
whose key still takes 32 bytes. Applying a new rule took 4.3, 3.3, 3.8 and 4.1 µs beside 1, 10, 100 and 1,000 rules that differ in the source port, on a busy 32-core VM.
Rules that differ only in ranges are still scanned, as are those that fix a field which the proposal leaves open. A seeded test compares results and their order with the old scan.
Storing port ranges in the index would have helped only ports, and stayed linear.

## Rejected, and not done

- **DSCP.** Networks between sites may drop or police a class that they have not agreed to. The effect of `SO_PRIORITY` was not measured: the benchmark's queue is in a router.
- **Unlimited urgent writes.** 10,000 withdrawals a second would fill 20 Mbit/s and depose the leader. About 2,000 a second pass without budget, and the rest only go first.
- **A small initial window at each agent**, in place of paced refusals. With 300 writers it would have to be about 16, and a batch of 1,000 writes would take four round trips.
- **Damping growth by the slower of two samples.** It gained 50 ms in one of four runs, and any jitter would stop growth.
- **A cap on changes per second.** It would hide the benchmark's shortage of cores, and lower the throughput of real fleets.
- **A shorter lease.** Not tried. It needs ten minutes of full load without an election.

[rule-path-feedback.md](rule-path-feedback.md) has the later changes to the growth, the floor and the packets.
