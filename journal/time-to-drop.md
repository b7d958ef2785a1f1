# Time-to-drop: where the time goes

All runs are `benchmarks/run time-to-drop` on a 32-core VM (AMD EPYC): fleets of 3 sites of 60 agent processes, 200 ms apart, thinning 500,
with a new flood at each site every 4.5 s. Times are ms at the slowest server, as median (range). The current table is in `docs/performance.md`.

## The exchange by itself

The `baseline` tag (mesh, 100 ms rounds) against one combiner with 50 ms rounds, with the same detector. Alternating runs of 34 floods at 5x, two fleets at a time:

| run | mesh | combiner | mesh, a third killed | combiner, a third killed |
| --- | --- | --- | --- | --- |
| 1 | 110 (50-187) | 78 (37-168) | 172 (114-222) | 109 (74-162) |
| 2 | 92 (44-205) | 74 (37-112) | 156 (107-253) | 109 (87-321) |
| 3 | 86 (46-219) | 75 (40-126) | 164 (99-231) | 110 (68-189) |

The medians fell by a fifth and a third. The mesh already met the time targets; it missed only the chatter target. With a third killed, the combiner's single worst flood
was slower than the mesh's. That run had no round trace; a takeover is the likely cause.

## Stages

The benchmark splits each flood by the slowest server's round log. Means of 100 floods, with the later, stricter detector. The floors are computed.

| stage | 5x | 50x | floor |
| --- | --- | --- | --- |
| Samples and the wait for a periodic round | 39.5 | 30.3 | 20 at 5x and 2 at 50x, for the 100 samples that 99% coverage needs |
| Exchange, three or more rounds | 18.4 | 23.5 | 1.4: seven hops of 0.2 ms. Open rounds also wait for the slowest server's counting |
| Mining and counting | 14.0 | 14.6 | not derived |
| Last result to filter change | 8.7 | 10.6 | under 1 |
| Forward and commit (fleet median - site median - fan-out) | 294 | 287 | 300, or 200 from the leader's site |
| Fan-out (median, measured at 5x) | 103 | 103 | 100 |

The WAN stages are at their floor. The site stages take nearly 4 times theirs at 5x.

The wait was the largest stage, and halving the round interval gave the gain above. It cannot be halved again: at two datagrams per round, 25 ms is 80/s per server against a
limit of 60.

## The second pass

Each pair ran side by side on one VM, at 5x. Stage means are wait + exchange + mining and counting + filter.

| change | floods | without | with |
| --- | --- | --- | --- |
| The combiner sends its result before it counts on it, in one system call per recipient; a precise timer | 40 | 88 (48-217): 41.6 + 22.0 + 13.4 + 10.4 | 79 (39-114): 38.9 + 18.6 + 12.4 + 9.4 |
| A round 20 ms after one that caught a flood's first 3 to 23 headers | 80 | 77 (38-130): 40.1 + 12.5 + 21.5 + 3.3 | 79 (38-123): 38.3 + 12.8 + 21.8 + 4.0 |

**The early round failed.** I had computed a mean gain of 8 ms: a fifth of floods begin 10 to 21 ms before a round, and each would save 35 ms. My untested explanation is that a rule from so few samples more often
needs a second one. Commit 984870f removed it.

Between the two pairs, mining became an input of its own, after the filter update. The slowest server had often been the deciding round's miner, and the last stage fell from 9.4 to 3.3 ms.
Round logs of all 60 servers then showed about 3 ms for an exchange and 10 to 25 ms for mining. In a profile, a third of mining was page faults on copies of the baseline. Halving the size of a sample, filtering in place and keeping
freed pages followed. The final run has 60 (25-101): 37.7 + 10.0 + 9.4 + 3.2. It was on a VM with less contention, so it does not isolate those changes.

The wait is now 60% of the time, at twice its floor. A server could request a round from its own samples, which would save about 20 ms at 50x (computed), but little at 5x, where one server sees 83 flood
samples/s. It needs more wake-ups, and the idle agent is at its CPU target. It was not built.

## Failed duty holders

A random third seldom includes a chain of combiners. The `duty_holders` fault reads the site's round number and stops the first five or more in rank for each of the next three rounds, and for relaying.
The exchange stage rises from 51 ms with a random third to 112 ms, and the site's worst is 211 ms of the 500 allowed.

**With them paused, 5 of 45 floods missed the fleet's 1 s**, by up to 195 ms. Killed, none of 100 did. A killed relay refuses connections at once, while each paused one costs a timeout in turn;
that was the cause. In virtual time, with both relays and both standbys paused, a rule took 1,712 ms, because the next four servers began their WAN handshakes only after three timeouts.
They now begin at the first, and it takes 1,408 ms. (That model has three round trips per handshake.) Eight permanent standbys would save the handshake too, but would double each replica's idle connections.

The 458 ms once seen with the leader killed did not recur: 71 (40-126) in 45 floods. That run had three fleets on the VM and this one two, so it was probably the contention below.

## A busy machine

Each round waits for the slowest of 60 processes, so scheduling delay counts several times. Floods at 5x:

| agents on 32 cores | CPU | site | over 250 ms | mean exchange stage |
| --- | --- | --- | --- | --- |
| 180 | 17% busy | 80 (37-136) | 0 of 30 | 15.3 |
| 360 | 35% busy | 79 (36-135) | 0 of 100 | 18.4 |
| 540 | 52% busy, 19% stolen by the host | 150 (66-433) | 7 of 100 | 73.4 |
| 720 | 80% busy | 184 (89-390) | 5 of 42 | not measured |

The 540-agent run was meant to be the final one. The 360-agent row repeats it with the same commit and seed, and both are reported.

## Wrong guesses in the benchmarks

- With two sites, three of the five replicas are at one site and commit without the WAN. The scenarios use three.
- `benchmarks/run detection` first scored a correct rule as a miss. It checked generated headers, whose 40-byte SYN packets have a random `payload_prefix`, while the sFlow frames have no payload.
- FastNetMon 1.2.4 never banned a flood of later fragments. Counting those as infinite raised its median at 50x from 374 ms to 454 ms, so they are left out of its median.

## After the changes to start-up detection, starvation and relay failover

0a6cc5c against 92ef35f, in alternating runs of 33 floods, with one seed per pair and two fleets at a time:

| run | 5x, site: before | after | duty holders paused, fleet: before | after |
| --- | --- | --- | --- | --- |
| 1 | 65 (41-99) | 70 (40-117) | 769 (632-2,155), 6 over 1 s | 764 (638-881), none |
| 2 | 68 (36-112) | 68 (33-107) | 769 (627-2,218), 7 | 764 (637-2,242), 1 |
| 3 | 62 (30-100) | 65 (30-93) | 781 (639-2,233), 5 | 761 (618-2,227), 2 |

The headline's median is 3 ms higher, which is within the range of the runs. Misses with paused duty holders fell from 18 of 99 to 3. The worst are as long as the 2 s pause,
so something probably still waits for a paused server to resume. It was not traced.
