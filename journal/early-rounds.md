# Early rounds

## The problem

A site took about 70 ms whatever the flood's size, against a computed floor of 14 ms at 5 times the threshold and 5 ms at 300 times. Most of it was the
wait for a periodic round. The targets were a median of 25 ms at 5x and 15 ms at 50x and 300x, for 60 agents on 32 cores.

**They are met in virtual time and missed on real processes**, where the time has about halved. What remains is computing and waking, not waiting for a round.

## Where the time goes

One site of 60 agents on an otherwise idle 32-core VM, in-memory filter, thinned 100 times, packets every 1 ms (0.3.0 was rebuilt with that interval).
Old and new alternated, three runs each, with 10 floods of each size per run. The stages come from the agents' debug logs, which were on and cost some time.
A cell is the median of the three runs' medians, in ms, as old / new. A control thread waited 0.10 to 0.12 ms for a core per wake-up, in both.

| stage | 5x | 50x | 300x | floor, computed |
| --- | --- | --- | --- | --- |
| Until the round whose headers are mined opens | 36.5 / 11.8 | 37.8 / 4.7 | 35.0 / 1.2 | 9, 0.9 and 0.2 |
| That round, until the miner starts | 5.3 / 4.6 | 5.7 / 6.2 | 7.7 / 6.5 | 0.8 |
| Mining, until the miner's next round | 18.6 / 11.5 | 8.7 / 9.4 | 9.5 / 10.9 | 2 |
| Until the verdict, with any further attempts | 18.8 / 18.1 | 15.0 / 10.5 | 14.3 / 15.3 | 2 with the next row |
| Until the slowest server drops | 2.9 / 2.1 | 2.8 / 2.2 | 2.3 / 1.8 | |
| **In all** | **107 / 53** | **79 / 33** | **80 / 35** | **14, 6 and 5** |
| Range of the runs' medians, old; new | 103-122; 51-57 | 59-99; 30-40 | 67-93; 27-38 | |
| Worst of 30 floods | 191 / 194 | 138 / 159 | none within 300 / 103 | |

That is too few floods for a p99, and the tail has not improved at 5x and 50x. Real runs with crashes, of pulses at 60 agents and with the kernel filter
have not been made.

`benchmarks/run early-rounds --floods 100` then ran once per case, without logs, in a release build of ded2ec6 on an idle 32-core VM (AMD EPYC, Linux 6.18).
Each run, with the other benchmarks before and after it, used 523 to 565 s of CPU, and the VM's cores waited 1.3 to 2.6 s for the host's. That may be part of the tail.

| flood | median, ms | p99, the second worst | worst | leaked, of a 300 ms flood | victim collateral |
| --- | --- | --- | --- | --- | --- |
| 5x | 58 | 333 | 410 | 21.4% | 0.00% |
| 50x | 39 | 141 | 181 | 14.1% | 0.00% |
| 300x | 51 | 108 | 116 | 14.0% | 0.00% |

Every median is above that of the shorter runs, and 300x is slower than 50x. Neither was traced, and 0.3.0 did not run beside these.

**What stands in the way**, from a profile of the same scenario on a busy machine:

- Mining took a median of about 6 ms of CPU at 60 servers, against 2.7 ms at 6. `split_new_shapes` had 41% of it. The likely cause is that 60 servers' false
  alarms in the 250 ms that are mined form legitimate vectors, each with its own decision tree. Mining only the last 40 ms at an onset is the next thing to try.
- The median flood took three or four rounds, where two suffice. An inference, not traced: a slow miner outlasts `MINER_TIMEOUT`, another alarm opens the round
  first, and the query is counted again. The combiner's 3 ms wait is also shorter than a round of full samples.
- `forget_flood` scans the history before the rule is applied (about 0.5 ms), and each server counts for about as long.

### Waiting for the miner

The debug logs of each round showed what that inference had missed: **mining takes 15 ms on real agents, and up to 90**, against the 12 ms that peers waited for it. Their next onset round
then lacked the miner, a second server mined, and the count was repeated. Peers now wait eight durations of the onset round, up to 36 ms.

The same site on an idle 32-core VM, with 15 floods of each size per run, three runs of each version, alternately. A cell is the median of the runs' medians, in ms, as before / after.
The second version was a prototype with a fixed 36 ms, and one of its runs shared no headers in the counting round. It also sent each result to the miner first, sent an announcement before
counting, selected headers without sorting, and searched only the victim's samples in `forget_flood`. Those are each about 1 ms (estimated), and were not measured alone.

| stage | 5x | 50x | 300x | floor, computed |
| --- | --- | --- | --- | --- |
| Until the round whose headers are mined opens | 9.9 / 18.5 | 2.0 / 4.5 | 1.3 / 2.7 | 9, 0.9 and 0.2 |
| That round, until the miner starts | 3.9 / 3.8 | 5.3 / 4.8 | 6.1 / 4.7 | 0.8 |
| Mining, until the miner's next round | 13.9 / 15.8 | 12.5 / 14.5 | 15.7 / 14.4 | 2 |
| Until the verdict, with any further attempts | 21.0 / 7.2 | 10.9 / 5.5 | 24.8 / 8.8 | 2 with the next row |
| Until the slowest server drops | 2.3 / 3.4 | 2.1 / 1.8 | 2.6 / 2.6 | |
| **In all** | **56 / 50** | **47 / 34** | **53 / 33** | **14, 6 and 5** |
| Range of the runs' medians, before; after | 51-58; 48-52 | 37-57; 29-37 | 51-61; 31-37 | |
| Rounds | 4 / 3 | 3 / 3 | 4 / 2 | 2 |

A control thread waited 0.13 to 0.16 ms for a core per wake-up, in both. The prototype also waited after periodic rounds, which delayed floods behind the mining of false alarms; the product does not.
Three later runs of the product, still with the full scan in `forget_flood`, gave **52, 39 and 33 ms** (50-52, 33-43 and 31-35). The server that saw the shortest round still often interrupts the miner.
In virtual time, 16 floods each at a quiet site of 60 took a median of 68 / 61 ms at 1.2x (worst 116 / 137) and 33 / 34 ms at 2x.
In 6 of the 9 series before and 4 of 9 after, a flood of 300 ms was never dropped. Those that were printed had random UDP ports at 5x, each behind repeated minings of 85 ms, or DNS replies at 300x. They had been dropped from the start: see [the later trace](attack-cost.md), which also corrects the next paragraph.

**Mining is what stands in the way.** The pool holds 250 to 1,200 headers, of which a round adds about 190. The others are legitimate packets to earlier victims, which are the site's busiest addresses here.
They form up to seven vectors, each with its own decision tree and fitted match. They also count as a lasting anomaly, which turns off dense samples and the thinned baseline.

**Mining only the last 40 ms of a burst failed** ([patch](latest-window.patch)). In virtual time most floods were then mined in 2 to 16 ms of CPU. On real agents most minings still had 300 to 600 headers, the
medians were 47-51, 41-43 and 30-39 ms against 42, 43 and 41 without it, and the case sets had four more runs with a miss.

## In virtual time

Computing takes no time there, and packets came every 1 ms. Median (worst) ms of 20 floods of the benchmark's vectors, or 40 pulses, from builds during tuning.

| | 6 servers, old | new | 60 servers, new |
| --- | --- | --- | --- |
| 2x | 53 (90) | 33 (130) | 35 (119); old 79 (126) |
| 5x | 33 (54) | 15 (22) | 16 (21) |
| 50x | 28 (52) | 6 (6) | 3 (6) |
| 300x | 27 (52) | 2 (5) | 3 (6) |
| 5x, a third killed | 69 (85) | 16 (25) | 18 (49) |
| 5x, 10% loss | 54 (77) | 24 (44) | 48 (76); old 90 (139) |
| Pulses of 250 ms at 20x | 39 (93) | 6 (13) | 8 (32) |

The parts were not measured one at a time. In a design study's prototypes at 60 servers and 5x, the alarm alone gave 56 to 35 ms, dense samples then 15, and the direct query alone 48.

**Decoys**: 40 bursts a second, each of a new kind. Median ms of 10 floods, old / new.

| packets per burst | 6 servers, 5x | 50x | 60 servers, 5x | 50x |
| --- | --- | --- | --- | --- |
| 4,000 | 37 / 34 | 53 / 7 | 84 / 59 | 35 / 8 |
| 20,000 | 45 / 16 | 40 / 6 | **58 / 120** | 31 / 7 |

The bold cell is now 53 ms, against 87 in the same four seeds (see [Verdicts](#verdicts)). Those bursts add up to 80% of the threshold, and some got rules from both versions.

## Decisions

- **No new wire version.** Repair, overrides and the reboot rule all ride on rounds, and 0.3.0 refuses any other summary. So the trigger is a trailing byte, the summary's
  extension is sent only from feature level 4 on, and until then a site behaves as 0.3.0 does.
- **A second, smaller test raises the alarm.** The detector's has 22 features and a logarithm for each. A CUSUM test for a fixed added share needs one subtraction and one
  addition, and five features. A test compares the BPF translation with it, alarm by alarm. A latch makes a crowd raise one alarm.
- **Its cost**: 1.2 s of CPU for at least 1.8 million samples in that profile, so at most 0.7 ns per packet at 1 in 1,000. Dense samples and the kernel's part were not measured;
  dropped packets pay only for a random draw. sFlow datagrams wake the agent again, which cost 0.35% of a core at 100 a second in [agent-threads.md](agent-threads.md).
- **The first mining uses a thinned baseline**, and later ones the whole. With faster sorts, that took a full history from 5.7 to 2.1 ms at 6 servers and 300x, with warm caches on a busy machine.
  The count still uses every sample.

## The prototypes' false rule

`flood-dns-amplification-queries-3`, with its own seed and packets every 2 ms. It is an old defect in mining, not one of early rounds. A busy resolver was in 2 of 499
mined headers, beside the flood's two hosts. The miner knew it, from two baseline samples. But `remove_known_clients` removed nobody if over a quarter of the
sources were known, and one of three is. The count found no collateral at the flood's one length. Known sources with under 5% of the headers are now always removed.

## What failed

- **Direct queries were usually counted twice.** A contribution overtook the query on its way to the combiner, which then contributed without counts. A server now waits 1 ms for it.
- **Mining again after a count that was only too early** used up the eight urgent attempts in 10 ms, and once challenged a /20 for legitimate SYNs. The site now counts the same
  query again, when the tally's own rate says that it will suffice. Predicting that from the shared headers was off by up to 17 ms.
- **Dense samples of a leak** outnumbered the flood's earlier headers and became a vector without evidence: `source-prefix` missed in 7 of 30 seeds, against none. My first guess,
  too few covered headers, was wrong: sharing more of them left 5. Dense samples of a service with a recent rule are now ignored, and 40 of 40 pass.
- **Defining quiet by a count of unusual headers** kept a site of 60 at the fast pace. It is now a load.

## Verdicts

Every case set, `floods` and `surges` ran against 0.3.0 in virtual time, with the same packets, with and without connection state. That was one seed of each case,
1,750 runs, without the cases of 300 sites. Runs with a miss, old / new:

| | false rule | missed flood | collateral | slow |
| --- | --- | --- | --- | --- |
| With connection state | 3 / 2 | 5 / 6 | 8 / 6 | 3 / 1 |
| Without | 9 / 9 | 39 / 38 | 6 / 6 | 5 / 0 |

Eight cases were better and one was worse. The median time fell from 44 to 17 ms. A change of timing changes which seeds fail, so the cases that looked worse,
here or in 5,210 runs of an earlier build, ran again with fresh seeds. Failing runs:

| case | runs | 0.3.0 | before its fix | now |
| --- | --- | --- | --- | --- |
| `dozens-of-victims-below-every-site`, a flood over 3 s | 40 | 15 | 37 | 5 of 12 |
| `flood-vector-rotation-during-crowd-3`, missed, both modes | 80 | 15 | 31 | 8 |
| `mixed-tcp-victims-lose-syns`, false rule | 100 | 35 | 17 of 60 | 0 |

- **Dense samples delayed dozens of victims.** The median site time rose from 0.4 to 1.5 s. With six seeds for each variant, it fell to 424 ms without onset rounds and to 264 ms
  without dense samples. The quiet rounds, the budget and the recount were wrong guesses. A server now shares no dense samples unless one destination has an eighth of them,
  which gives 284 ms. Why they delay the rules was not traced further, and the eighth was not tuned. In this case one seed's worst time varies between runs, in 0.3.0 too.
- **A crowd diluted the pool.** A periodic round prefers new shapes, but a short one has room for all of a crowd's samples. Evidence that needs repeated sources then
  stayed too weak. Beside a lasting anomaly, an onset round now shares only new shapes.
- **Mixed TCP vectors were an old defect.** One match for SYNs and other flags had none of a SYN flood's protection. It now spares the lengths of the clients' SYNs, if the flood has none of them.
- **A spent episode ignored alarms until the next round**, which its own rounds had moved up to 120 ms away. An alarm now starts one after 43 ms.
  My first guess, the datagram reserve for queries, was wrong: a smaller reserve changed no time.

Before the crowd's fix, in 40 seeds each: `legitimate-quic-reconnect-0` had collateral in 19 / 23 and `legitimate-evening-growth-0` in 12 / 16, neither of which is significant.
`flood-coap-reflection-during-reports-0` missed in 0 / 0, and `small-beside-large` in 1 / 0.

Nine kinds of legitimate bursts, of 1, 5 and 20 ms at 2 to 50 Mpps, got no rule in 162 runs. A quiet site runs 5 rounds a second instead of 20. The worst 10 s without a flood, which
include start-up and surges, had 4% more datagrams over the sweep (56.9 / 59.2 per server and second), and no more at idle sites of 15 and 60 (64 / 61 and 94 / 94).
