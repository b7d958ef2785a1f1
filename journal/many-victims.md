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
