# What an attack costs an agent, and why mining was slow

## The problem

An attack doubled an agent's CPU time for as long as it lasted, also after every vector was dropped ([the run](full-size.md)). At a site of 60, mining took 15 to 90 ms
against a floor of 2, and about 1 in 30 floods seemed to get no rule ([early rounds](early-rounds.md)).

**Both had one main cause: the site mined and counted legitimate packets.** The code was also slow, but that was the smaller part.

| source of legitimate headers in the pool | how it showed | change |
| --- | --- | --- |
| A CUSUM score falls only when its feature occurs. Each cell that a flood had raised, such as a TTL or a range of ports, marked several later samples | 15 headers a second before the first flood, and about 800 between floods | A new rule clears the scores of the samples that it covers |
| Packets to a victim were shared if the baseline had at most three of their kind. Those are FINs and resets of rare lengths | They formed vectors of 15 points, which every server counted three times a second, always to find no excess | A kind must be absent from the baseline, and a count at its normal rate makes it known for 30 s |
| The false alarms that remain, at 60 Mpps, are near a quarter of the threshold | The site took them for a crowd, which turns off dense samples and the thinned baseline. No printed timeline had a thinned mining | A lasting anomaly also needs 2% of the site's packets, before the last 40 ms |

An onset now mines only the vectors that have headers in its last 40 ms. Unlike the [earlier attempt](latest-window.patch), those vectors keep their older headers.
A miner also repeats a flood's candidate that another miner's query lacks. Before, a query for false alarms could replace it, which cost about 100 ms in one trace.

## The cost under attack

100 real agents in 10 sites ran the traffic of `scenarios/scale/full-size.toml`, with a seventieth of its four vectors. The table has the samples of the control threads at 999 Hz,
from one run each on a busy 32-core VM. The second build had the faster code and the counted kinds, but not the other changes above.

| samples | first 4 s, before / after | 8 s with every vector dropped |
| --- | --- | --- |
| Counting suspects, candidates and probes | 4,864 / 1,361 | 5,430 / 746 |
| Mining | 2,808 / 2,006 | 7,332 / 1,428 |
| Scoring what a rule drops | under 180 / 150 | 1,007 / 931 |
| Marking the samples that a new rule covers | 355 / 148 | |
| **Control thread, % of a core** (1.0 to 1.1 without the attack) | **4.3 / 3.0** | **3.6 / 2.2** |

The changes were not measured one at a time:

- **A match is compiled** for scans into eight 16-bit lanes. The reference matcher's branches are unpredictable in mixed traffic.
- **A key is counted on at most 4,096 baseline samples**, in one pass. It took two passes, one of them over all 30,000 samples of a busy /22.
- **Sums of the history are cached by destination**, and recent samples go to their probes and keys through a hash table. Before, each probe scanned them all, and each count of keys sorted them.
- Sorts that only grouped or searched became hash tables, and two quadratic searches for counterexamples became linear.

## Time-to-drop

One site of 60 agents on an idle 32-core VM, with debug logs, thinned 100 times. 6520d88 and d9c8167 alternated, three runs each, with 15 floods of each size per run.
A cell is the median of the runs' medians, in ms, as before / after. A control thread waited 0.11 to 0.16 ms for a core per wake-up.

| stage | 5x | 50x | 300x | floor, computed |
| --- | --- | --- | --- | --- |
| Until the round whose headers are mined opens | 15.2 / 24.1 | 3.0 / 1.9 | 1.2 / 1.2 | 9, 0.9 and 0.2 |
| That round, until the miner starts | 3.4 / 3.4 | 4.6 / 4.5 | 5.5 / 5.3 | 0.8 |
| Mining, until the miner's next round | 13.7 / 11.0 | 13.1 / 6.0 | 12.6 / 7.4 | 2 |
| Until the verdict, with any further attempts | 10.9 / 8.7 | 7.4 / 6.7 | 14.2 / 8.2 | 2 with the next row |
| Until the slowest server drops | 2.5 / 2.7 | 2.6 / 2.8 | 3.3 / 3.2 | |
| **In all** | **50 / 46** | **34 / 26** | **34 / 27** | **14, 6 and 5** |
| Range of the runs' medians, before; after | 48-52; 46-47 | 31-47; 24-28 | 30-51; 24-28 | |

At 5x the wait grew, probably because legitimate headers no longer filled the 150 that mining waits for. That build still lacked the 2% condition, so it had no dense samples.

**The slowest floods** had random UDP ports, whose match took about 25 ms to fit on the whole baseline, or arrived during such a mining. Peers then interrupted the miner, and the site needed two more rounds.

**What stands in the way.** The two rounds and the installation take 14 to 17 ms without any mining, on two agents to a core. A count at a wide prefix reads most of the 2.4 MB history at every server;
a compact column of ages and ports would read a fifth of that, and was not built.

## Wrong guesses and failures

- **No flood went without a rule.** The script that printed the timelines took a time-to-drop of 0 ms for a missing one. Those floods hit a wide rule for random UDP that was still in force.
- **Rare packets at victims were blamed for the site of 60.** They were the cause under a lasting attack, but most headers between short floods were the scores' residue, at any address.
- **Clearing every score delayed the rest of a flood.** With one constant source port at ports 443 and 80, the part at port 80 took about 120 ms longer to be shared again. That test failed in 28 of 40 seeds,
  against 13 without clearing. The scores of a flood's rare constants now stay, and 11 fail. The test's flood scores within a point of the limit.
- **A set of passing headers replaced a sorted list**, and its size was then compared with the least number of headers. A flood of identical packets got no rule. An IPFIX test found that.

## Verdicts

1,094 runs of the case sets, with and without connection state, had the same false rules, missed floods and collateral as before. Their median time stayed at 22 ms.
That build lacked the 2% condition, which changes nothing below 12.5 Mpps per site at the default threshold.

## Before and after, on a quiet VM

6520d88f and 9e25cb78 alternated three times on a 32-core VM that ran nothing else. Each run had 20 floods per case of `benchmarks/run early-rounds`, and three scenarios.
The VM's cores waited for its host's for the time in the first row, which explains the worst run of each.

| | Before | After |
| --- | --- | --- |
| Waiting for the host, core-seconds | 89; 389; 866 | 28; 1,680; 80 |
| 5x: median, ms | 25; 31; 93 | 26; 28; 23 |
| 5x: worst, ms | 69; 71; 260 | 45; 52; 39 |
| 300x: median, ms | 22; 26; 100 | 20; 40; 19 |
| 300x: worst, ms | 50; 44; 218 | 31; 74; 29 |
| Pulses of 250 ms: leaked, % | 9.2; 10.4; 44.1 | 7.7; 8.3; 7.4 |
| `hundred-attacks`: leaked, % | 0.49; 0.49; 1.02 | 0.67; 0.55; 0.54 |
| Dozens of victims below every site's threshold: leaked, % | 28; 29; 30, which failed P4 | 8.7; 10.6; 10.7 |
| `test-fleet-2gpps` | Failed 3 of 3 | Passed; **failed**; passed |

With 80 floods per case at 581d2ef9, the medians were 22 to 23, 17 to 18 and 19 to 21 ms at 5x, 50x and 300x.

The benchmark's times are about half of those in the table of stages above, also for the same old commit. That table's script has other floods and traffic; the difference was not traced.

## The slowest floods

**Random UDP ports are no longer the cause.** In virtual time at a site of 60, their mining takes 1.5 to 3.1 ms of CPU (the best of ten repetitions, with warm caches).
The longest minings, of up to 19 ms, score legitimate FINs and resets on the whole baseline for 1.2 s after each rule. A miner does that about six times between the benchmark's floods, for 3 to 5 ms on average.
That was left alone: mining less often would delay the floods whose evidence grows with their sample.

Three causes showed even where computing takes no time, in 80 floods of the benchmark's vectors, 0.5 s apart:

| cause | ms | change |
| --- | --: | --- |
| A rule of the last 2.5 s covers the victim and its port. Dense samples there were taken for its leak, and so the alarm for a false one | 28 to 60 | The alarm counts them. The leak of a flood with constant flags also has its SYN flag |
| The count had enough samples for a rule, but too few for the full weight of three signals. The episode ended, and the next began 43 ms later | 60 | A candidate that the miner scored as a flood is counted again, with up to 160 samples |
| An earlier flood's rule for the /22 expires just after this one has begun, before a status query has renewed it | 40 to 250 | None. The flood is dropped until then, and the benchmark's TTL of 1 s makes this frequent |

Without the third, the worst time fell from 60 to 24 ms at 5x, and from 39 to 14 ms at 300x (one run each). The two changes were measured together, and not on real processes.
Beside a crowd the alarm still ignores them: counting them there delayed the third vector of one case from 280 to 370 ms (medians of 20 seeds).
At first the SYN flag applied to floods of mixed flags too. Their 4% of SYNs then became a vector without evidence, and passed in 2 of 8 seeds.

## Bursts that look like floods

A legitimate burst gets a rule if it has 27,000 packets in 40 ms and scores as a flood, as 500 probes that ping together do. Of 72 kinds of bursts of 5 and 20 ms, 2 got a rule with connection state and 10 without; in 0.3.0, 4 and 13.
Until it ends, such a burst has the samples of a flood's beginning. A site can spare all bursts of 20 ms only by waiting longer than that, which excludes a time-to-drop of 15 ms.
Waiting only for vectors without direct evidence would still put about 35 ms on ICMP, GRE and others (computed), so it was not built.
