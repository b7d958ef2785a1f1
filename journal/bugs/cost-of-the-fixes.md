# What the fixes after 0.2.0 cost together

Release builds of dc55135 (0.2.0) and ade6e93 alternated on an otherwise idle 32-core machine. Each ran
`benchmarks/run time-to-drop --floods 9 --jobs 2 --cases 5x,third_killed`, and then `benchmarks/run agent-cost --jobs 3`. The traffic is generated and thinned 500 times.
Times are in ms, as a median and a range. CPU is in percent of a core, idle and under attack, with no preloaded rules.

| round | commit | 5x, site | 5x, fleet | third killed, site | third killed, fleet | agent CPU | idle MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | dc55135 | 52 (42-260) | 453 (383-573) | 84 (67-280) | 488 (386-591) | 0.94, 1.75 | 29.4 |
| 1 | ade6e93 | 75 (62-113) | 481 (370-503) | 95 (67-116) | 486 (410-509) | 1.07, 2.31 | 32.5 |
| 2 | dc55135 | 82 (43-357) | 473 (362-766) | 100 (79-187) | 506 (386-596) | 1.06, 1.89 | 29.2 |
| 2 | ade6e93 | 68 (63-98) | 475 (373-510) | 91 (74-108) | 493 (402-514) | 1.02, 2.18 | 32.6 |
| 3 | dc55135 | 57 (44-219) | 462 (363-628) | 106 (68-223) | 508 (378-640) | 1.10, 1.72 | 29.2 |
| 3 | ade6e93 | 69 (50-95) | 461 (375-485) | 103 (82-118) | 510 (397-529) | 1.19, 2.52 | 32.3 |

The median time-to-drop is within 0.2.0's variation, and the worst is about a third of it. An agent needs 3 MB more, and about 30% more CPU under attack.
Fixes after ade6e93 are not included.
