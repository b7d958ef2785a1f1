# The rule path's remaining feedback loops

## Problem

With one stream per site and an egress budget, 300 sites survived a leader's death. But two runs on a starved host lost 84 and 90% of their urgent writes,
an import took three times as long as in 0.3.0, a 20 Mbit/s link never recovered from overload, and most other targets were narrowly missed ([the runs](rule-path-overload.md)).

## What the starved runs were

They repeated on 10 cores that other work was also using: 67% of all urgent writes were lost, and 98% from the fourth second on. Two loops kept the fleet down.

| Loop | Evidence | Fix | Its own gain, in virtual time |
| --- | --- | --- | --- |
| A slow leader fails the probes, each site changes its route about once a second, and each change repeats every pending request | The sites sent the leader 150 to 225 Mbit/s instead of 3 | The third route in 5 s starts with 16 requests | 1,000 requests through ten changes: 10,072 frames before, under 4,000 now |
| A process that runs late takes that for its upstreams' failure | 2,000 to 4,000 dials a second, and sites fell back to the replicas | Timeouts grow by ten times the process's repeated lateness, as in Lifeguard | 100 agents that run once in up to 1.5 s: 248 handshakes and 157 repeated requests before, none now |
| A search for a hub was abandoned and restarted with each stall | Most of the dials that remained | A handshake with a hub is allowed to finish | Not measured alone |

**Wrong guess:** that hubs were the cause, because the runs without them had passed. The first loop needs no hub.
A clock that stops while the process is late would have covered every timer at once, but it also shortens the measured handshakes, from which other timeouts follow.
One late run must count for nothing: a server that resumes from a pause is needed as a standby at once.

A hub that runs late delays healthy sites too, so it says so and they leave it. Holding it down at each site instead cost 47 handshakes, and the sites returned between its late runs.

**The second stall after all hubs die did not repeat** on a quiet machine, before or after these changes. On a busy one, latency rose again 2 s after the fault, when
270 sites dialed and caught up together. So it was probably a shortage of CPU time, but that is not proven.

## The budget

A trace of one overload showed three faults.

| Fault | Change | Gain, in virtual time |
| --- | --- | --- |
| It grew on samples that predated the load, and raised its target for the scatter of its own bursts | It jumps only from the window of an acknowledged burst, by what that burst's delay allows. Noise is sampled only while the budget is not used | Worst urgent write on 20 Mbit/s: 610 ms, or 820 to 920 with priority for Raft; now 510 to 540 |
| Its floor, 12 Mbit/s, was below its estimate of the normal load, 21. Any noise that stopped growth refused writes | The estimate leaves out what the stream does not carry, and the floor is 18 Mbit/s. It falls to half under long delay | Not measured alone |
| It kept an unused window forever | That halves each second | After an import on a faster link, an overload failed writes; now it does not |

A plain gain of four per round trip failed: urgent writes took 1.0 to 1.4 s. The first floor did not yield, and at 10,000 packets/s the leader was still deposed twice.

**At 20 Mbit/s the limit was packets.** Each write cost the leader a TCP acknowledgement and a reply, and each probe another packet.
A reply now waits to acknowledge its site's next request, and a probe follows a request: from 8,300 to 5,400 packets/s at the normal load.
Under overload no budget limited the acknowledgements, so a site gathers its routine requests: 304 packets for 300 writes before, under 120 now.

## Imports

The agent's window doubled per reply, the budget doubled per round trip, and the commit waited for the last reply. The window now follows the throughput, and the commit follows the last part.
Parts take a standby's connection, so the site's urgent requests do not wait behind them.

| 95,000 addresses through the API: 3 sites of 2, a busy 32-core VM, alternating runs | 0.3.0 | Now |
| --- | --- | --- |
| 200 ms round trip, six imports | 0.89 to 1.32 s | 1.21 to 1.71 s |
| No delay, two imports | 0.94 and 1.04 s | 0.69 and 0.70 s |

Those runs predate the budget's decay, which takes away a second import's head start. In virtual time, 100,000 IPv6 addresses for 16 streams took 3.0 s, and take 2.0.
The rest is the budget's start: a larger first burst would delay urgent writes on a 20 Mbit/s link. A gain of eight was rejected, because a shaper's burst allowance hides the limit.

## Failover

| Change | Gain |
| --- | --- |
| Followers end the lease of a leader whose connections have closed | 900 ms (computed). A silent leader still costs its lease. A shorter one was not tried, since 500 ms of stolen CPU time would then cause an election |
| The winner takes requests before a majority has answered it | 200 ms (computed) |
| Proposals also go through the standbys while the relay's source is silent | A relay that loses its WAN: 906 to 754 ms in virtual time |
| A standby's claim has a timer. An old tick had postponed its next check by 250 ms | 754 to 730 ms; with two such servers 958 to 756 |
| A silent hub is replaced by subscribing to the next, without asking first | 902 to 552 ms in virtual time |
| A slow source is left in a short record | Found by running the slow-link tests at level 4: a site stayed on 20 kB/s for a whole import |

## Measured

`benchmarks/run rule-log-overload` on an otherwise idle 32-core VM, with faults of 4 to 10 s. Each figure is one run, in ms, and the runs are from three successive versions of this work.
A star marks a run in whose group of trials the VM waited about 400 core-s for its host; the others waited 0 to 35.

| Trial | Target | Before, d4681d0 | After |
| --- | --: | --- | --- |
| Steady, p99 | 700 | | 633* |
| The leader is killed, worst | 2,600 | 2,640; 1.7% of routine writes refused | 1,601; none |
| Half of a site, worst | 1,200 | 1,244 | 1,132 |
| All hubs, worst | 5,000 | 2,967 | 2,832 |
| A region without the leader, on the map, worst | 2,500 | | 619 |
| 1,000 sites, p99 | 700 | | **737**; none refused |
| Empty disks | 4,000 | | 3,992 |
| Tenfold overload, p99 | 700 | | **764, 770, 795**; normal after at most 953 |
| The same on 20 Mbit/s and 10,000 packets/s, p99; normal after | 700; 5,000 | 10,138; never, with two elections | **2,055**; 4,319. **2,396; not within 7 s*** |
| Import of 100,000, p99 | 700 | 6,683 | **3,704, 7,411, 6,847*** |
| Two cores for 7 s: normal after; routine writes that got 503 | 5,000 | 4,511; 13% | 2,175; 1% |
| Reconnection | 3,000 | | **5,730*** |

## Where the time goes

The median new flood in `steady`. The limit is 400 ms, or 500 through a hub.

| Phase | Ends at, ms | What the machines do |
| --- | --: | --- |
| The first hub has the rule | 418 | Four emulated delays, and 18 ms for a batch, fsync and processing |
| Half of the servers | 533 | A fifth delay, and two relays |
| 90%; the last | 542; 549 | Verify and apply it on shared cores |

The sites use 8 of the 32 cores, the leader 0.65, and its link is 3% busy.

## What stands in the way

- **The import's commit.** All 1,200 subscribers expand 100,000 rules at once on 32 cores, which took 3 to 7 s. During the upload, urgent writes take at most 1.0 s.
  With 24 subscribers on a busy VM the whole import's p99 was 934 ms. Each relay still applies a batch before it passes it on.
- **Tenfold overload** is slow only while the sites use 16 to 20 cores. The budget takes that for noise, and it aims at 40 ms of delay where the target leaves 60.
- **The first two seconds of an overload on 20 Mbit/s.** Sites gather their requests only once 32 are pending, and until then the acknowledgements overflow the link.

## Reconnection, repeated

The one run of 5,730 ms was on a host with much stolen time. Three alternating runs on an otherwise idle 32-core VM gave 2,534, 2,688 and 2,650 ms until the last
server was current before these changes, and 2,247, 2,499 and 2,339 ms after them.
