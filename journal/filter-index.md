# The filter's index: a decision tree

The tree was later replaced: see [filter-tables.md](filter-tables.md). Its last version is in commit 90acb0f.

## Problem

The first filter (1f5b65c) hashed each rule on its longest prefix, and scanned the bucket under one mutex. Its cost was linear in the rules of one victim, in the rules with no address,
and in the number of prefix lengths. An earlier prototype with fixed hash scopes had the same weakness: 0.6x `rte_acl` on near misses at 100,000 rules.
The target is 2x tuned `rte_acl` (1x on near misses) from 100 to 100,000 rules, and 10 Mpps on the worst trace.

## Options

| Option | Result |
| --- | --- |
| A multibit trie, as `rte_acl` | Measured as the peer: 1.4 GB and a 59 to 73 s rebuild at 100,000 rules |
| Fixed scopes (/32, /24, one port) | Not built again: any rule shape outside the scopes becomes a linear scan |
| An adaptive tree that stores each rule once | Chosen. A change edits one path. The price is that a packet follows several paths |

A node selects its field from a sample of its rules, with the cost of `n` rules modelled as `sqrt(n)`. By hand calculation, not measurement: a linear cost always selects the shortest prefix,
and a logarithmic one selects fields that few rules fix. The search is breadth-first over 256 packets, one branch-free loop for each kind of node.

## The first version was no faster than the peer

I had estimated 150 instructions per packet and 2x. Commit 9d63847 measured 0.64x to 1.64x from 100 to 10,000 rules. Three guesses were wrong:

- The disassembly had about 300 instructions per matching packet, even after the first six steps below. Bounds checks and address arithmetic were about half of each loop.
- Out-of-order execution did not hide the cache misses: at 100,000 rules one candidate test took 107 ns.
- The peer was faster than in the first survey, up to 45 Mpps instead of 31. It now omits the fields that a context does not use, and reads 20-byte headers.

## What each step gained

Mpps for the legitimate / flood / uniform / near-miss traces, best of 5 passes, on an 8-core AVX-512 VM at a load average of 34. Each row adds one change.
A busy sibling hyperthread costs up to 40%, as in step 2 at 100 rules, and a repeat gave other orders for the small differences. Only the gains in bold are clear.

| Step | 100 rules | 1,000 | 100,000 |
| --- | --- | --- | --- |
| 0. First version | 66 / 40 / 39 / 55 | 42 / 31 / 27 / 32 | 6.8 / 11.8 / 2.4 / 11.3 |
| 1. Prefetch each queue's nodes | 58 / 40 / 37 / 52 | 45 / 34 / 28 / 34 | **14.3** / 13.4 / **4.2** / 12.6 |
| 2. 32 buckets per key in root tables, instead of 4 | 44 / 26 / 24 / 40 | 25 / 29 / 27 / 32 | 16.5 / 14.6 / 5.1 / 11.3 |
| 3. An IPv4 rule in one cache line | 69 / 43 / 41 / 58 | 42 / 31 / 29 / 33 | 13.1 / 14.4 / 4.9 / 11.4 |
| 4. Vectorized verdicts, prefetched counters, no index list at the root | 75 / **54** / **50** / 65 | 41 / 34 / 32 / 35 | 14.2 / 16.7 / 6.3 / 12.2 |
| 5. Prefetch the next 256 headers (batches of 2,048) | 77 / 55 / 51 / 69 | 48 / 23 / 32 / 36 | 15.1 / 15.0 / 6.6 / 13.3 |
| 6. Test the four hottest drop rules first | 79 / 65 / 50 / 66 | 43 / **57** / 34 / 34 | 12.0 / **29.9** / 7.1 / 13.0 |
| 7. Weigh a root table's remainder by 0.1 | 77 / 62 / 52 / 58 | **61** / 60 / **44** / 37 | 10.4 / 21.7 / 5.0 / 8.3 |

Step 7 favours a root table on /32 over one on /20. It lost at 100,000 rules, and on near misses at 10,000 (18 against 30), so it applies up to 3,000 rules.
A weight of 0.3 gave nearly the same figures; the code uses 0.15.

| Also tried | Result |
| --- | --- |
| Cost `n^0.3` | No better; near misses at 100,000 rules fell from 8.4 to 6.1. Dropped |
| A step in the cost above 8 rules, instead of step 7 | Steps of 3, 6 and 12 all stayed at 37 to 46 Mpps at 1,000 rules. Dropped |
| Transparent huge pages (32-core VM) | Uniform: 5.1 and 6.0 without, 6.9 and 5.6 with. Dropped |
| Root tables for 1 to 8 rules; flags tested in the vector; no bounds check in the root loop | Together, the best legitimate run at 100 rules rose from 79 to 93. Too noisy to separate. Kept |
| Prefetching a bitmap leaf's bitmaps | 9 to 11 Mpps against 13 to 15 at 100,000 rules. Dropped |

## Bitmap leaves

Rules that no single field separates took many paths through small tables. A bit-vector leaf of up to 63 rules replaces such a subtree. At first it was slower: some packets had 27 false candidates.
I blamed hash collisions, and added a test of the bits that all the leaf's rules share. The 27 remained. The cause was the choice of windows: its synthetic packets drew the TCP flags as a range instead of by bit,
and the protocol window was read as unconstrained whenever the TTL was. After that fix, near misses at 10,000 rules went from 2.7 candidates to 0.8.
The shared-bits test brought a bug of its own: an insertion did not narrow it, so the new rule could miss. The property test found that, at its 115th seed, before the commit; it now has a direct test.

Without and with bitmap leaves (b9e973c, 8488f03), 32-core VM, medians of 3 passes in one process each:

| Rules | legitimate | flood | uniform | near miss | searched |
| --- | --- | --- | --- | --- | --- |
| 1,000 mixed | 33.9, 39.3 | 49.1, 52.5 | 25.8, 27.7 | 25.7, 23.1 | |
| 10,000 mixed | 16.0, 26.8 | 40.7, 43.9 | 11.9, 16.8 | 11.9, 26.2 | |
| 100,000 mixed | 13.6, 10.4 | 33.8, 22.8 | 4.5, 4.1 | 7.3, 11.1 | 3.6, 6.5 |
| 100,000 prefix pairs | 2.8, 5.2 | 17.5, 25.7 | 2.7, 2.9 | 3.0, 5.5 | 3.0, 5.7 |
| 100,000 ranges | 5.2, 8.4 | 14.9, 16.4 | 1.7, 2.2 | 2.7, 4.3 | 0.6, 1.3 |

They stay, because they raise the slowest cases, which an attacker chooses. They lose at 100,000 mixed rules, where the margin over the peer is widest.

## Cycles per packet against the roofline

32-core AMD EPYC VM with AVX2. Cycles are computed at its nominal 2.45 GHz. One core reads 48-byte headers from DRAM at 317 Mpps: **7.7 cycles**.

| Rules | legitimate | flood | uniform | near miss | `rte_acl` |
| --- | --- | --- | --- | --- | --- |
| 100 | 46 | 44 | 64 | 68 | 72 to 82 |
| 1,000 | 62 | 47 | 88 | 106 | 77 to 125 |
| 10,000 | 91 | 56 | 146 | 94 | 122 to 262 |
| 100,000 | 187 | 96 | 450 | 210 | 475 to 1,294 |

That is 6 to 58 times the roofline, and 8 of the 16 cells miss their target. On the busy AVX-512 VM the ratios at 100 and 1,000 rules were 0.59x to 1.97x, and uniform at 100,000 rules was 1.48x.

- Small rule sets are bound by instructions: when last counted, 13 per root table, 40 per inner table, 43 per leaf, 62 per candidate and 56 to count a match. The vectors span one packet's fields, so each packet pays for
  its own addressing. The next design to try spans packets instead: root tables as bitmaps in registers, over transposed headers.
- Large ones are bound by memory: a uniform packet visits 4.3 inner tables, 1.5 leaves and 1.6 candidates, about 20 scattered cache lines. 10 Mpps needs fewer lines, such as a table's header and buckets in one.

The first search for the worst trace timed 512 headers one at a time. They stayed in the cache, and its trace was faster than the uniform one. It now keeps 32,768, and still does not always beat uniform,
so the reported worst is the minimum of both, and a slower trace may exist.
