# Many victims

## The problem

The targets were 15 Gpps at 2,000 addresses in 100 attacks with a leak under 2%, and 1,000 customers with about one rule each.
1,000 customers got 8,400 global rules in 0.3.0 and 11,700 with early rounds, and leaked 22 and 37%.

**The cause of those rules.** A round shares about 170 headers, so each of 30 vectors had a few dozen, nearly all at different addresses. Mining took that for a carpet,
and gave the vector a rule at all 1,001 protected prefixes. The site's table then evicted active rules. Early rounds mine sooner, with fewer headers, which probably
explains the rise; that was not isolated. The same guess gave a /8 to 400 addresses.

## What bounds a round

| resource | limit | at 100 attacks |
| --- | --- | --- |
| Shared headers | 170 a round, 1,280 in the pool | 13 for each vector, which needs 24 |
| One server's unmatched samples | 4,000/s after a burst of 400 | 24 each in 0.5 s, and sooner as the large ones are dropped |
| Candidates | 16 mined, in 6,000 B | 7 queries or more |
| Datagrams per server | A burst of 280, then a round every 200 ms | About 23 rounds at once, of 12 datagrams each |
| Mining | 5 to 23 ms a query | 300 ms in all for one miner after another |
| Counting and deciding | Up to 15 ms a round at every server | 160 ms in all; it cannot be divided |

The last two rows are wall times inside the evaluation, on a busy 32-core VM and without link-time optimization.
On real processes that were short of cores, one mining took up to 300 ms, and each following round's miner repeated it.

## What each change gains

Virtual time, one seed, with one change turned off at a time, before the pause was added. Times are the median and the worst flood, in ms.

| without | case | without it | with all |
| --- | --- | --- | --- |
| Confining rules to where the flood was seen | 1,000 customers | 11,652 rules, 24% leaked | 1,000 rules, 0.64% |
| | 400 addresses in a /8 | One rule in 6 ms, which drops a later tunnel | 400 rules in 45 ms |
| The miner's own samples | 1,000 customers | 324 / 343, 2.2% | 51 / 162, 0.64% |
| Memory of vectors | 1,000 customers | 158 / 265 | 51 / 162 |
| | A vector that hops every 100 ms | 6.2% leaked | 5.3% |
| Separating mixtures | 78 victims of 12 vectors | 153 rules | 78 |
| Four miners | 1,000 customers | 140 / 291 | 51 / 162 |
| Judging over four keys per count | 42 floods below every site's threshold | worst 2,918 | 1,907 |
| Common rules for overdue floods | 600 distinct vectors | No rule | 767 / 2,042 |
| The pause of a long backlog (3 or 4 seeds) | 200 distinct vectors | worst 3,191 to 3,975 | 980 to 1,310 |

The pause costs the 1,000 customers about 100 ms. Omitting fields that step together took a stepping flood from 45 rules and a missed deadline to 2 rules and 0.2% leaked.
Computing takes no time here, so the four miners' gain in CPU time is **not measured**.

## Results

Virtual time has ten seeds of each small case, and one of `scenarios/scale/hundred-attacks.toml`. Real runs shared a 32-core VM with other work, at load averages of 30 to 75.
No run exceeded a collateral limit.

| case | virtual: leaked, worst ms | real processes |
| --- | --- | --- |
| 100 attacks, 2 sites of 15 | 0.31%, 1,550; 108 rules; 93 datagrams/s | 1.1, 2.0 and 2.1%; worst 1,533, **3,235** and **3,069** ms; up to 131 datagrams/s |
| 1,000 customers | 0.9 to 1.5%, 496; 1,000 rules, once 1,448 | Worst 550 to 1,057 ms; 1,000 rules |
| 400 addresses in a /8 | 0.3%, 60 | 164 ms |
| 78 victims of 12 vectors | 0.4 to 0.8%, 131 | 103 ms |
| 42 floods below every site's threshold | 11 to 13%, 2,170 | Worst 2,453, **3,215**, **3,737** and **3,790** ms; the last had idle cores, and was not traced |
| A vector that hops every 100 ms | 4.5 to 5.6% | 5.3 and 5.9%; **10.8** and **12.7%** with busy cores |
| Stepping fields | 0.2%, 345: the first step is at 333 ms | 376 ms |

The two late runs of 100 attacks had every core busy for over half of the time, and the first for 17%. No idle machine was available.

One seed of all case sets, 1,610 runs before the last two changes and together with changes to the score, had no new false rule or missed flood. The median time went from 17 to 18 ms.
One run was newly over a collateral limit, in a case that fails a third of its seeds in 0.3.0 too.

## What it costs

- A single flood at scattered addresses waits until each is sampled: 32 ms instead of 10 for 1,000 hosts, and 0.4 to 1.1 s for 400 hosts at 3 times the threshold.
  175 rules took 1.0 s to reach another site, where one took under 0.75 s. 200,000 addresses with Zipf's law take up to 1.3 s and 2,400 rules before they get a wide one.
- A true carpet over a /8 needs 320 headers: 86 ms at 5x, against 59 in 0.3.0.
- One flow that moves to a distant address once or twice a second passes for about 7 ms each time. That is about 1% of it, but the scorer counts a missed deadline.
  0.3.0 covered the whole /8 after the third victim.
- A flood that waits 2 s at a quiet victim is in that victim's history, and needs up to two more attempts.
- 100 floods below every site's threshold took 4.4 s. Their keys are counted every 400 ms once the datagram burst is spent.
- The victims of one vector are one attack, whose prefix covers them all, so a list of attacks merges separate ones.

## Options that were not built

- **Reporting destinations in the tally, and a slot in the summary for each miner.** Both change the wire. The miner's own samples and queries in consecutive rounds
  give the same without that, so the verdict and every message are those of 0.3.0.
- **Sending each shard's headers to its miner.** That would give it 60 servers' samples, but needs a second exchange.

## What failed

- **Never covering an unseen prefix** breaks the 3 s promise for a thin flood: 1,500 samples a second cannot show 3,000 prefixes. Such a flood keeps its wide rule.
- **Estimating the density again after the first hosts had rules.** Those no longer repeat in the sample, so the rest looked like a carpet and got the /8 after all.
- **Joining all of over 32 overdue vectors** changed one of four seeds with 200 vectors. The cause was rounds with one or two candidates, which spent the burst.
- **Recalling a slow sweep's known neighbors** kept its former victims active, and delayed its wide rule from 0.7 to 2.1 s.

## Carpets and hops

Confining rules made three kinds of flood worse than in 0.3.0. All figures are in virtual time, at 6 servers.

**True carpets were listed.** 5 of 60 generated carpets (`floods carpet-bombing --seed 2000 --count 60`) got from 404 to over 1,000 rules, and one missed the 3 s. No case set had shown it.

| cause | change | runs with over 200 rules |
| --- | --- | --: |
| | | 5 |
| A remembered vector listed its new addresses without the test of density | It takes that test, unless its list is in progress | not measured alone |
| A small carpet inside a large one makes blocks repeat, so the large one looks sparse | If blocks repeat but addresses do not, the test waits for 640 headers | 1, with no address repeated |
| The same, with a /24 inside, whose addresses do repeat | Addresses need only repeat less than blocks do | 0 |

**A list has a floor.** Each address passes until it is sampled, which takes 1,000 packets: 3 million for 3,000 addresses. The list took 4 to 5.3 million, so tuning it
could not come near the 0.6 million of one wide rule. But confinement protects other customers' services, and some matches cannot match one: a closed port, invalid flags,
a SYN without options or window, or an amplifier's port with one length or payload. Such a match now gets a prefix that it has reached throughout, if no other protected prefix lies inside.

| flood in a /8, one seed: packets leaked in millions, time-to-drop | 0.3.0 | confined | now |
| --- | --- | --- | --- |
| 20 Mpps of NTP at 3,000 addresses; closed SSDP and SYNs without options are alike | 0.62, 31 ms | 5.26, 850 ms | 0.27, 13 ms |
| The same at 400 addresses, which are still listed | 0.62, 31 ms | 0.55, 102 ms | 0.55, 102 ms |
| GRE at 3,000 addresses, which a tunnel could match | 0.63, 31 ms | 4.02, 825 ms | unchanged |
| 6 Mpps of NTP for 15 s, moving ten times a second | 0.95, 340 ms | 15.5, never | 1.06, 906 ms |
| Twice a second | 0.92, 1.5 s | 1.29, never | 0.43, 4.0 s |
| Once a second | 0.92, 3.05 s | 0.67, never | 0.67, not within 15 s |
| GRE, moving twice a second | 8.1, never | 1.29, never | unchanged |

0.3.0 covered the /8 after the third victim. Waiting for a victim in each quarter takes 8 moves on average, and in each eighth 22, so a slow hop leaks less than it did but is scored as late.
My first version also covered adjacent protected prefixes, which the detector merges; `list_of_two_thousand_victims_is_completed_without_a_wide_rule` caught that.

## Dozens of floods below every site's threshold

One real run's log showed the cause. Each site spent its burst of rounds in 250 ms, on counting 42 suspects about five times each. After that a round takes 200 ms
and a query two rounds, and a late flood still needed a count, a verdict, a second count after the confirmation, and a second verdict. Its first count was a quarter of its rate,
because it was averaged over 400 ms.

Virtual time, 20 sites, three seeds. Each cell has the range of the slowest flood's time, in ms.

| change | 1 server a site | 3 servers |
| --- | --- | --- |
| None | 1,959 to 2,060 | 1,864 to 2,356 |
| From eight suspects on, a reported one is not mined for 1 s | 1,998 to 2,356 | 502 to 1,829 |
| A count averages over 100 ms | 1,937 to 2,056 | 1,682 to 2,073 |
| A judged match becomes a rule when its key is confirmed | 1,479 to 1,658 | 1,538 to 2,312 |
| All three | 1,635 to 1,755 | 401 to 681 |
| All three, with 200 ms (chosen, for half the variance) | 1,577 to 2,156 | 499 to 930 |

A site of one server gains least. It is charged for datagrams that it never sends, and its rounds take no time, so it spends the burst before the floods have samples.
I left that, since the target has 60 servers a site. 21 to 36 floods near 5% of the threshold now meet the 3 s, which was a known bug.

## The cases of many victims, again

Ten seeds in virtual time, and one on real processes of a 32-core VM whose cores were all busy for over 90% of each run, at load averages of 60 to 130.

| case | virtual: seeds that pass, worst ms | real processes: worst ms, leaked |
| --- | --- | --- |
| 1,000 customers | 10, 498 | 1,515, 7.4% |
| 400 addresses in a /8, then a tunnel | 10, 39 | 403, 2.9% |
| 78 victims of mixed TCP vectors | 10, 243 | 163, 1.2% |
| 42 floods below every site's threshold | 10, 2,775 | Four seeds: 2,397, 2,557, **3,108** and **4,067**; 13 to 30% |
| Eight TCP vectors during a crowd | **9**, 176 | 31, 0.6% |
| Mixed flags at a quiet port | 10, 32 | 43, 0.5% |
| A new NTP client | 10, no rule | No rule |
| A flood on established connections | 10, 291 | 445, 4.4% |
| Moved connections | Undecidable: all get the rule that passes 1 in 256 | The same |

In the failing seed, also before these changes and 1 of 20, a FIN flood has no evidence of its own beside the crowd. It is then dropped only by a match for all eight vectors, which takes the crowd's late FINs too.

### After the fixes for the crowd and for sparse floods

The crowd's case is [fixed](bugs/crowd-lost-closing-segments.md), and passes seeds 1 to 100. The real processes ran the development profile, at load averages of 45 to 130 on 32 cores.

| case | virtual: seeds of ten that pass, worst ms | real processes: seeds of three that pass, worst ms |
| --- | --- | --- |
| 1,000 customers | 10, 397 | 3, 1,394 |
| 400 addresses in a /8, then a tunnel | 10, 39 | 3, 144 |
| 78 victims of mixed TCP vectors | 10, 243 | 3, 361 |
| 42 floods below every site's threshold | 10, 2,196 | **2**, 1,922. The third had no idle core: most floods took 3 to 5 s, and one passed |
| Eight TCP vectors during a crowd | 10, 68 | 3, 81 |
| Mixed flags at a quiet port | 10, 32 | 3, 53 |

### What stays slower than in 0.3.0, and why

| case | 0.3.0 | now | why it stays |
| --- | --- | --- | --- |
| GRE at 3,000 scattered addresses | One rule for the /8 | 3,000 rules in 0.3 to 0.6 s | The wide rule drops any other customer's new tunnel |
| A flood with 175 victims (`floods --seed 115`) | One rule | The site drops it in 10 ms, and the other sites have all rules after 1.0 s | Probably the proposals' first window of 64, which bounds the leader's load when 300 sites propose at once. Not confirmed by a run |
| Proxies that repeat one segment from every port | No rule with connection state | Rules that name them | Bots have the same packets, and passed in 0.3.0 |
| Pulses over 3 s apart at a UDP service | One rule for its TTL | Each is detected anew | That rule admits no new client between the pulses |

A flood that steps its port and length is not among them. It misses the target of 250 ms, because its first step comes after 333 ms, but 0.3.0 took 14.7 s.
