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
limit of 60. What remains, largest first, and not done:

1. A server could request a round from its own samples. That would save about 25 ms at 50x, but little at 5x, where one server sees 83 flood samples/s. The packet threads would have to wake the
   control thread, and the idle agent is already over its CPU target.
2. In the traces, the slowest server is often the miner of the deciding round: it mines again, for 7 to 17 ms, before the new rule leaves `handle_merged`.
3. On a saturated machine a miner can miss the round, and its proposal is then lost until the next mining.
4. The combiner sends a result with one system call per datagram. The last server gets it 3 to 8 ms after the first.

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
