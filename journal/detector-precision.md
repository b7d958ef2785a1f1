# False rules, and what removed them

The first detector passed 25 of its 29 tests, and the demo. The independent generator
([detector-evaluation.md](detector-evaluation.md)) then found 67 misses in about 800 floods, a rule in 19
of about 130 surge cases, and collateral on 5 of 8 captures. An overloaded 1,000-agent run made 12,705
rules in 30 s. The changes below were made in batches, so the effect of each alone was not measured.

| fault | cause | change |
| --- | --- | --- |
| Dozens of random boxes on legitimate traffic after a correct rule | Once a flood was being dropped, 5 samples made a rule, and they were the samples that it had been fitted to. Ten ranges can fit any 5 headers and miss the baseline. | Require odds of 2^30 against chance, given the baseline's resolution, and 12 headers for a prefix. |
| Many narrow rules for the last few percent of a flood; one dropped 17% of a small flow | A box from 5 headers holds too little of the flood, and too few of a small flow's samples to show it. | Keep the covered headers and mine the remainder with them. A small cluster inherits its parent's ranges, and excludes services by port alone. |
| A 40 s ramp got over 100 rules and 96% coverage | Mining excluded single lengths and payloads, to avoid the ramp's own samples. | Exclude only established samples, and single values only if the rule would be refused. |
| That ramp then stayed at 95% to 98% | Its smaller parts had too few samples to show when they began, so their first samples counted as legitimate. | The parts of a vector share its episodes. This alone took it from 98.3% to over 99%. |
| Rules together exceeded 0.1% of all traffic | Each round had the whole limit. | A rule gets the share of the limit that it has of the attack. |
| Rules for flash crowds and tunnels with new clients | A busy new client is a significant difference in source address. | Count each address once. Fewer than 8 sources are no condition. |
| Rules for a small service's surge after a minute | Uniform thinning had removed its few samples, and an earlier surge cut the baseline short. | Keep rare services at a lower weight. Remove each episode, not everything after the first rise. |
| 36% of a legitimate capture dropped during a reflection flood | Steady large DNS replies had protocol evidence and were as old as the history, and the real flood supplied the excess. | Start-up rules need their own excess after 4 s, and never join an attack that had a baseline. |
| Slices of floods that were already dropped, under overload | Servers that lacked a rule kept sharing its flood's headers. | Check shared headers against the latest 256 rules. |

A wrong guess: we first kept the source condition for many headers from one /28, to catch single-host
floods. The anomaly score selects exactly a crowd's busiest client, so that dropped 4.5% of a flash
crowd. A single host whose packets are otherwise ordinary now gets an alert only.

## Second pass

At 90ec7a5, on seeds that had not been run before, in virtual time: 984 of 1,000 floods met every target
and 5 missed the 3 s deadline (seeds from 2000); 8 of 128 two-minute surge cases created a rule; 59 of 64
capture cases passed. We traced these:

| seeds | cause | change |
| --- | --- | --- |
| floods 2035, 2623 | At start-up, one address's SYN flood made the handshake ratio of its whole prefix abnormal, and the hull of SYNs and RSTs held every ACK. 30% of all traffic was dropped. | Leave busy addresses out of their prefix's ratio. Mine each handshake flag combination separately. |
| flood 2564, and probably 2307 | Large PA packets from 15 sources passed as a bulk transfer, and got no drop rule. | A transfer fills the MTU, and its payload differs between sources. |
| surges 53, 113 | The anomalous headers of a transfer were too few for its sources to repeat. | Repeated source ports count too. |
| capture 36 | A benign capture's large DNS replies, from very few servers, counted as reflection at start-up. | Require 8 sources. |
| our own flash crowd test | Narrow ranges of a crowd got rules while a flood ran at its address. | A candidate that is no flood by itself must match 8 times its share of the other excess. |
| surge 20, first guess | The samples kept for a rare service have low weights, and every server kept them at the same moments. | Judge small flows by sample count, and randomize the interval. The case still failed. |
| surges 20, 24 | A slice of a surge looked like a small part of a large flow, because the samples around it included the surge itself. | Count only the established samples around a candidate. |

## Fresh seeds

At 34df432, on seeds from 1,000,000, run once: 987 of 1,000 floods met every target, against a goal of
990, and 4 missed the 3 s deadline, against a goal of none. These misses were not traced, so each cause
below is an inference from the case's family and figures.

| seeds, less 1,000,000 | miss | probable cause |
| --- | --- | --- |
| 823 | A copy of a bulk transfer with another window, at 9.3x: no rule | The bulk transfer exemption, which ignores the window on purpose |
| 369, 729, 971 | Coverage stopped at 91.0%, 97.3% and 98.6% | A remainder that is too small for its share of the collateral limit, or for significance |
| 103, 145, 733, 754, 922 | During a surge at the victim, 0.25% to 0.70% of all traffic was dropped | Parts of the surge still pass on the real flood's excess |
| 153, 280, 612, 698 | 256 to 538 ms at over 5x | Several refinements were needed |

The 24 site-hour surge run was not completed. A run of 32 ten-minute cases (5.3 site-hours) hit its
100 s timeout, and by then two flash crowds had created rules: seeds 1,000,004 (99.8% of a voice
service dropped) and 1,000,028 (22%). Tuning seed 24 fails on the same kind of service, which has a range
of ports on both sides. We suspect labeling's tolerance of 12 baseline samples for headers with random
ports, followed by the exclusion of single ports around the few samples that remain.

On real processes, one of 100 vectors that started ten at a time (UDP with random ports, at 2x) never
reached 99%, at 15f64d2. It was not traced either.

## The voice surges and the slices beside a flood

The traces showed rules that tile the voice service and skip single ports: those of its few baseline samples. Each row adds to the one before.

| change | result |
| --- | --- |
| Labeling tolerates 12 baseline samples only in a hull with wide destination ports and payloads | Surge 24 passes. 1,000,004 still fails, 6 s later, so the suspicion above was half right |
| The port of a single sample is excluded only from a region with a wide payload range | 1,000,004 had no rule in its first 226 s, where the run was stopped |
| A port is a service's after 3 repeats, not 2 | No gain was shown by itself. With all three, the floods from seed 1,000,000 fell from 987 to 984 (three more slow, one more with collateral), and P4 misses from 4 to 3 |
| A candidate that is no flood by itself is assumed to match 0.15% of the other excess, even if no baseline sample says so | The during-surge cases of those seeds rose from 41 to 47 of 47 |

That made those seeds tuning data. On seeds from 2,000,000, 989 of 1,000 floods met every target and 6 broke P4. Four of the six
are copies of a bulk transfer, which the exemption spares on purpose.

## Long surge runs

Tuning used two-minute surge cases. Ten-minute cases fail far more often. Of 144 from seed 2,000,000 at 4b10bdb, 10 had failed when the run was
stopped after five minutes; the number that had finished was not recorded. Less 2,000,000, they are 4, 6, 8, 16, 20, 24, 32, 33, 64 and 96.
We replayed six on 34df432, before the changes above: 8, 16 and 33 fail there too, and 4, 6 and 20 pass. Any change moves which cases fail, so this
shows that the fault is older, and does not show whether those changes made it more or less frequent.

| seeds | seen in the trace | hypothesis, not tested |
| --- | --- | --- |
| 4, 6, 8, 20 | The first rule is an ordinary service from a source prefix of /1 to /4 | A surge is mined several times a second for minutes, so a split that needs only 12 nats eventually occurs by chance |
| 33 | A steady service of 1.5 Mpps got a rule while a bulk transfer ran | Episodes are found by share of the site's samples, not by rate. A large surge changes every other service's share, and its baseline is then discounted |

Both would call for a check that does not depend on the miner: for example, a candidate whose absolute rate has not grown cannot be a flood.
[surges.md](surges.md) has the real causes.
