# Measuring the rule path under overload

## Problem

With 300 sites and 3,000 changes/s, release 0.3.0 failed most writes after one leader kill. Only a cluster showed that. No benchmark had
hundreds of writers or a bounded link, and the simulator's network had no capacity, so no test could see a timeout that adds load.

## Method

`benchmarks/run rule-log-overload`: five replica processes, and 300 site processes of four log clients, each on its own thread, with no filter, detector or disk.
There are 100,000 rules. Every site writes, in all 1,000 creations, 1,000 updates, 1,000 withdrawals and 20 new floods a second. The round trip is 200 ms.
Each replica is behind a router namespace with one drop-tail queue: 500 Mbit/s, 100,000 packets/s, 200 ms. A trial fails on a gap, on two hashes for one revision,
or if the final state lacks a saved write. None below did.

| Choice | Reason |
| --- | --- |
| The queue is in a router | On the replica's own device, TCP Small Queues would give Raft a fair share. Not measured |
| `tbf` with `mpu` | One queue then limits bytes and packets |
| A thread per server | On a shared thread, one snapshot's 65 ms would look like silence to every other server |
| Faults are silent cuts | A closed socket is the easy case. Only the leader gets SIGKILL |

What it gets wrong: the delay is added above TCP, so slow start and retransmissions are too fast. Hubs' links have no limit. The replicas' sockets send single segments and
their threads also run the router, so they use more CPU than on a NIC. **1,200 clients take 8 to 10 of the 32 cores without any fault**, so every trial in which all of them work at once measures the VM.
The VM's host also withheld CPU time. That wait is given below, since the budget takes it for congestion.

## Old against new

The leader is killed. Runs alternate on one 32-core VM. Latencies are to 99% of the servers, for the saved withdrawals from 1 s before the kill to 12 s after it.

| Path | Median, ms | Worst, ms | Urgent writes failed | Routine ones | Normal after | Busiest replica, Mbit/s | Wait for the host, core-s |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 0.3.0 | 6,327 | 11,333 | 38% | 60% | never | 387 | 60 |
| | 6,802 | 11,509 | 52% | 63% | never | 413 | 95 |
| | 7,640 | 12,720 | 35% | 63% | never | 359 | 53 |
| b922693 | 617 | **2,663** | 0 | 0 | 3.3 s | 15 | 96 |
| | 615 | **3,110** | 0 | **31%** | 5.2 s | 13 | 204 |
| | 597 | **2,694** | 0 | 0 | 2.6 s | 15 | 14 |

Each run had one election. The new path's waits include a second trial. The target is 2,600 ms. **0.3.0 needs no kill here:** 600 relays need about 700 Mbit/s (computed), the leader's link is full within 2 s of the load's start,
and 200 to 650 relays a second then change their source. Its other trials ran once, on a VM that waited 650 to 1,130 core-s in 80 s, so they show only that it failed:
39% of urgent writes without a fault, 91% in the overload, 67% in the import; 11 s to reconnect, and 60 s to start empty.

## Every trial of the new path

One run each, with faults of 4 to 10 s. The figure is the worse of floods and withdrawals, in ms. 185421c is the first complete version, before paced imports.
In each group of trials the VM waited for its host 1 to 10 core-s at 185421c, and 25 to 118 at b32a5da.

| Trial | Target | 185421c | b32a5da | Cause of the miss |
| --- | --: | --: | --: | --- |
| Steady, p99 | 700 | 634 | 642 | |
| 100 sites, p99 | 700 | | 626 | |
| 1,000 sites of two, 10,000 rules, p99 | 700 | 656 | **748**, and 25% of routine writes refused | The sites took 19 cores instead of 14. The budget has read the subscribers' delay since, and probably reacts to that |
| Tenfold overload, p99; normal after | 700; 5,000 | **1,164**; 997 | **883**; 3,005 | Not isolated. The leader's link was 5% used, so the queue is probably for CPU |
| The same at 20 Mbit/s | 700; 5,000 | **783**; **never** | **1,069**; **never** | The normal load takes 16 Mbit/s, and the budget stays at 13. It refuses writes before the overload too |
| Import of 100,000, p99 | 700 | **13,816** | **9,605**, and 0.9% of writes failed | The upload takes 6 s, at up to 1,205 ms. Then the sites saturate the cores, presumably as all 1,200 clients expand it, and 2,000 dials a second follow. **The import gets 503** |
| Two of four servers at every tenth site, worst | 1,200 | **1,633** | **1,300** | Some of these sites are hubs |
| A hub, worst | 1,700 | **1,716** | 1,341 | |
| All hubs, worst | 5,000 | 3,010 | 3,162 | A second stall, of 2.5 s, still starts 2 s after the first |
| A region, worst | 2,500 | **2,613**, with the leader | 1,382, without it | An election takes that long by itself |
| Reconnection | 3,000 | 2,941 | 2,755 | |
| Empty disks | 4,000 | **5,259** | **5,025** | The cores are saturated from 1 to 4 s; see below. One run at 792acc5 took 3,800 |
| Busiest replica at 100; 300; 1,000 sites, Mbit/s | 40 | -; 26; 24 | 12; 16; 16 | |

### Hubs, and the map

`steady` at b922693, one run each. The leader's region is not controlled, so the map's two rows do not show what hubs cost there.

| | Median flood, ms | p99, ms | Busiest replica, Mbit/s | Its cores |
| --- | --: | --: | --: | --: |
| 200 ms, 16 hubs (b32a5da) | 566 | 642 | 16 | 0.7 |
| 200 ms, no hubs | 495 | 554 | **132** | 1.3 |
| Map, 16 hubs | 347 | 461 | 17 | 0.7 |
| Map, no hubs | 380 | 458, and 19% of routine writes refused | **144** | 1.6 |

## Where the time goes

The median new flood in `steady`, from its proposal, at b32a5da. The limit is 400 ms: one WAN delay to the leader, two for the commit, and one to the sites. Through a hub it is 500.

| Phase | Ends at, ms | What the machines do |
| --- | --: | --- |
| The first hub has the rule | 424 | 400 ms are four emulated delays. The other 24 are the wait for a batch, fsync and processing |
| Half of the servers | 542 | Wait for a fifth delay, then relay it inside the site |
| 90% | 552 | Verify and apply it on shared cores |
| The last | 558 | The same. The long tail is 6 ms |
| The slowest 1% of floods, at 99% of the servers | 604 | Probably waited for a batch |

Meanwhile a server computes for 0.8% of the time, the leader uses 0.7 cores, and its link is 3% busy. So nine tenths of the time is propagation, and 558 ms is 1.4 times the limit.
The time on disk was not measured separately.

## Why reconnection was slow

A prototype of hubs took 7 to 15 s for 300 sites, although no replica was saturated. The same prototype in this benchmark:

| Fleet | Cores | Reconnection, s | Empty disks, s |
| --- | --: | --: | --: |
| 24 sites; for empty disks, 16 at 30 changes/s | 8, shared | 1.3 | 1.8 |
| 300 sites, 300 changes/s | 8 | 6.0 | |
| The same with the emulator's fix | 8 | 5.9 | |
| 300 sites, 3,000 changes/s | 32 | 2.8 | 9.8 |
| The same with the emulator's fix | 32 | 2.4 | 8.2 |

These are single runs, with 3,000 rules for the reconnection of 300 sites. **The cause is the test machine's CPU**, which all servers share. Reconnection is a burst of about 45 core-s:

- Every server of a cut-off site dialed every replica, so 8,000 handshakes finished at once. Nothing streamed for 1 s on 32 cores, or 2 s on 8.
- Each of a backlog's 100 batches has its own signature check and wake-up at each server. That is unchanged.
- A snapshot of 100,000 rules took 65 ms of CPU at each server, which is 78 core-s for 1,200. Decoding without an allocation for each rule cut that step from 19 to 9 ms for 90,000 rules.
- Once cores were short, timeouts changed sources, and servers loaded 1.2 to 1.6 snapshots each.
- The link emulator polled 40 times a second for each stalled connection, which took 4.5 cores during the cut. One thread per process now does.

Wrong guess: that a timer of the protocol, such as the wait for a hub, explained the 7 s at a tenth of the rate. Then 24 sites would have been as slow.
In 0.3.0 the cause is bytes: each site took two or three copies of a 4.5 MB snapshot from the replicas.

## In the simulator

`Simulation::limit_egress` gives each replica a FIFO of 200 ms. While it is full, flows take turns by packet, and a leader whose messages wait for 1 s loses its followers.
The two tests in `tests/simulation/overload.rs` run 40 sites at 400 writes/s on 20 Mbit/s, in about 10 s each.

| Code | Tenfold overload for 4 s | Leader kill |
| --- | --- | --- |
| 0.3.0 | Fails: 400 of 400 writes late or failed, 5 s later | Fails: 400 of 400 |
| With the egress budget alone | Passes | Fails: 87 of 400 |
| The same on unlimited links | Passes | Passes |
| With one stream per site too | Passes | Passes |
