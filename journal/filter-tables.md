# The filter's index: planned hash tables

"Zen 3" is a 32-core VM with AVX2 that ran nothing else. "Zen 5" is an 8-core VM at a load average of 10 to 60, where a busy sibling hyperthread costs 40%;
its figures are the best of 3 to 6 alternating runs, with AVX2. Rates are in Mpps, in the order legitimate / flood / uniform / near miss.

## Problem

The tree ([filter-index.md](filter-index.md)) missed 8 of 16 targets against `rte_acl`, and its worst trace ran at 1.3 to 4.1 Mpps instead of 10.
Twice `rte_acl` at 100 rules leaves about 170 instructions per packet, and the tree needed 300. At 100,000 rules it read about 20 scattered cache lines.
Both follow from each packet choosing its own next node, so local tuning could not close the gap.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Estimate |
| --- | --- |
| One bit vector per header byte | 8 cycles at 100 rules, but 20 lines of L2 per packet at 1,000. A second structure would be needed above that |
| The tree with cheaper leaves | Still 4 inner tables per packet, each hashed by scalar code |
| One table per combination of masks | Hundreds of tables for prefixes of every length, and no answer for ranges |
| A few tables whose keys are selected from the rules, with a rule repeated in each cell that it overlaps | Every packet uses the same keys, so hashing is vectorized across packets. The depth is constant |

The first version, before any tuning, on Zen 5 (one run each): 39 / 39 / 26 / 23 became 59 / 40 / 28 / 41 at 1,000 rules, and 9 / 21 / 4.2 / 12 became 18 / 27 / 6.3 / 13 at 100,000.
At 100 rules it was slower than the tree, and the searched worst trace fell from 7.6 to 2.8. I had estimated 25 instructions per bucket; the disassembly had 72.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Hot rules tested on transposed headers | Flood, 100 rules, Zen 5 | 45 | 88 |
| A vector load no longer ends 2 bytes inside the rule's second cache line. The tree had this fault too | Uniform, 100,000, Zen 5 | 7.9 | 11.2 |
| The same, with the rate taken from the rank, and prefetched limiters | Uniform, 100,000 rate limits, Zen 5 | 3.3 | 9.5 |
| No masked stores in the hot-rule test, and its packets counted by vector code | Flood, 100, Zen 3 | 60 | 123 |
| Pointer-chasing loops only store their results; header prefetches are spread over all loops (one commit with the row above) | Near miss, 100, Zen 3 | 77 | 92 |
| A port with no protocol is tested in the first cache line | Uniform, 100,000 ranges, Zen 5 | 3.9 | 12.8 |
| No call inside the test and count loops | Uniform, 1,000, Zen 5 | 58 | 61 |
| Digests and keys see "has no transport header" and the possible protocols | 100,000 deeply overlapping port rules, Zen 5 | 30 us | 2.3 us |

Three of these were found only in the disassembly. The compiler turned `slot &= mask` into `vpmaskmovd`, turned a conditional move into a branch,
and kept a bounds check that an assertion was meant to remove. A barrier (`black_box`) on the mask removes it.

| Tried and dropped | Result |
| --- | --- |
| Listing the packets by bucket length, for predictable scans (823eef9) | Within the noise on Zen 3: 88 against 81 and 78 against 78 at 1,000 rules; 23 against 29 at 100,000 |
| Scan and test in one loop | 76 to 66 at 100 rules (uniform, Zen 5), despite fewer instructions |
| The scan split into three loops (db8dca4) | 55 to 51 at 100 rules on Zen 3; no change at 100,000 |
| Chunks of 128 packets, to fit the L1 cache | 129 to 107 (legitimate, 100 rules, Zen 3) |
| A second vectorized round for false candidates | Worst trace 6.0 to 11.4 with it, 6.5 to 7.9 without (4 seeds). Not separable from the choice of keys |
| 512-bit scans | No faster than 256 bits. AVX-512 still gains about 7% from the other loops |
| No prefetches at 100,000 rules | Uniform 11.4 to 6.4; near misses were 10% faster |
| Transparent huge pages | 0 to 15% on Zen 5 |
| Forced inlining of the frame parser | No change |

Wrong guess: samples clustered after a store with a data-dependent address, so I assumed that the host had disabled speculative store bypass. A C microbenchmark showed 2.1 against 2.4 ns, so it had not.

## Selecting the keys

The keys mattered more than any loop. On one rule set, the first planner's results varied from 17 to 35 Mpps (legitimate, 100,000 rules), depending on its random sample.
Counters for buckets, entries and false candidates per packet, on the searched worst trace, guided these steps better than timings did.

| Planner | Worst packets at 100,000 mixed rules | Zen 3 |
| --- | --- | --- |
| Greedy set cover; a rule goes to its shortest bucket | 2.7 buckets, up to 10 false candidates | 3.6 |
| Total cost from the fourth power of each sampled packet's scan; unions of keys | 3.5 buckets, 0.3 false candidates | 7 to 9 |
| Replication weighed by a table's share of the rules, and a cost for bytes that no digest covers (cd3de2e; dropped) | Keys on the length came first, and blocked better ones | 6.3 to 6.8 |
| A rule always takes a finer key that fits; keys are extended one field at a time | 2.1 to 2.7 buckets, 26 to 46 entries, in 6 of 6 seeds | 8.9 to 10.0 (5.3 in one disturbed run) |

Balancing the bucket lengths was the main error. A TCP rule in a table keyed on (destination, protocol, length) makes every TCP packet scan that bucket, and its digest has too few bytes for the port and the flags.
In the finer table, the coarse one is left with only ICMP and GRE rules, and TCP packets miss it.

A cost for mispredicted long scans helps at 1,000 rules, where two tables gave about 139 Mpps on legitimate traffic and one about 114. At 100,000 it made the plans worse (28 entries per legitimate packet instead of 10),
probably because one collision in a sample of an eighth already counts as 8 entries. So it applies only below 3,000 rules.

On 100,000 rules of 100 random shapes, the selection took up to 9 s. Smaller samples for later keys brought that to 1.8 s (the tree: 0.5 s), and a packet takes 0.3 to 0.5 us (the tree: 3 to 11 us).
A million rules of 1,000 shapes take 39 s.
One of the 11 random sets is slower than with the tree, 5.6 against 1.6 us. Its first rule suggests thousands of almost equal ICMP rules; I did not examine it further.

## A bug that the concurrency test caught

To skip other keys' entries, I sorted each bucket by hash and then by rank. But two cells of one rule can share a bucket, so a scan stopped at a rate limit under another hash, before a drop rule under its own.
It was never committed to the main branch. My first regression test passed on the faulty code, so I checked the diagnosis by mutation: 2 of 40 runs failed with that order, and 0 of 240 with the order by rank.

## Cycles per packet against the roofline

Zen 3, commit 01508d9, a seed not used for tuning. Cycles are computed at the nominal 2.45 GHz. One core reads the 48-byte headers from DRAM in **7.6 cycles**. The tree's figures, from another seed, are in parentheses.

| Rules | legitimate | flood | uniform | near miss | `rte_acl` |
| --- | --- | --- | --- | --- | --- |
| 100 | 31 (46) | 20 (44) | 43 (64) | 24 (68) | 72 to 84 |
| 1,000 | 33 (62) | 22 (47) | 68 (88) | 45 (106) | 75 to 129 |
| 10,000 | 51 (91) | 26 (56) | 90 (146) | 74 (94) | 107 to 247 |
| 100,000 | 98 (187) | 36 (96) | 228 (450) | 134 (210) | 412 to 1,324 |

Two targets still miss:

- **Twice `rte_acl` on uniform traffic at 100 and 1,000 rules:** 1.95x and 1.90x, and only 1.4x on the busy Zen 5 VM with AVX-512. A matching packet takes about 160 instructions: 58 to scan, 36 to test, 27 to count, and about 40 (estimated) in the loops over all packets.
- **10 Mpps on the worst trace:** 9.4 on the mixed rules, and 4.9 on the worst shape. Such a packet matches nothing, hits two or three long buckets, and has a false candidate about every third time.
  Entries with more than six digest bytes would remove the false candidates, but lengthen every scan. That was not tried.
