# Payload, DNS name, address sets and limits per source

## Problem

A header does not decide `payload`, `dns_name` or `src_addr=@NAME`. Rules without these conditions may cost no more memory, wire bytes or time than before,
and both data planes must agree with the reference matcher. The target for a set is 500,000 prefixes, stored once for 1,000 rules, at 150 ns per packet that reaches it.

A candidate whose header has matched is tested against these conditions afterwards. So the code calls them deferred.
The options below were compared by design, unless they have a figure.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How the kernel's search reads the frame | The first such row ends the search with a request. The main function copies the payload and searches again | Passing the context down: the search has no free register, so every packet would pay. Copying the payload up front: every packet would pay once one such rule exists |
| The structure of a set | A static B+ tree of the addresses at which membership changes, with 16 keys per node and no branch on a comparison | One rule per prefix: 1,000 copies. The kernel's LPM trie: a pointer per branching bit, and a second structure for the in-memory filter. An LC-trie or partial keys: faster for IPv6 at best, and the depth depends on the list |
| What a limit per source decides | Only the packets over the limit | Every packet, as a total limit does: the admitted part of a flood would be hidden from the other rules and the detector |
| Its state | One table of 4 MB with four sources per bucket. A new source replaces the one with the least debt | An LRU map: a spoofed flood displaces the heavy senders. A sketch: a collision drops a client's packets |
| FlowSpec | No route for such a rule | A route for its header conditions, which is wider than the rule |

## Figures

`flooddrop-benchmark condition-cost`, three runs on an idle 32-core VM. Each figure is the time per packet above that of the same rules with only their header conditions.

They predate "Lists", and the first three entries of "Wrong guesses", so the misses are overstated. A set has 500,000 prefixes and 1,000 rules.

| case | kernel, ns | in memory, ns |
| --- | --- | --- |
| Set, IPv4, hit | 100 to 151, median 105 | 148 to 214 |
| Set, IPv4, miss | 142 to 220 | |
| Set, IPv6, hit | 249 to 287 | 319 to 393 |
| Set, IPv6, miss | 212 to 260 | |
| `payload`, hit | 70 to 77 | 46 to 48 |
| `dns_name`, hit | 72 to 82 | 96 |
| `dns_name`, miss | 174 to 193 | 76 |
| 100 names with one header, miss | 4,400 | 2,150 |
| Limit per source, heavy senders | 16 to 18 | 41 |
| Limit per source, spoofed sources | 178 to 209 | 80 to 99 |

Only the kernel's IPv4 hit meets the target. With 5,000 prefixes, which stay in the cache, a kernel hit takes 56 ns in IPv4 and 89 ns in IPv6 (on a busy machine). The rest is memory latency.

## Lists

Rules with equal header conditions were tested one after the other: 60,000 names cost each query over 1 ms.

| Option | Outcome |
| --- | --- |
| **Tables of the index that add a hash of the compared bytes to that of the header** | Chosen. One table serves one shape: an offset, a mask and a label count. Edits, rebuilds, the kernel's copy and the exact test of each row stay as they were |
| One row for each list, with its own hash table of members | A second structure to edit atomically, in both data planes |
| A lookup for each label of the query | The sender would choose up to 127 lookups. A list has only a few label counts |
| A limit on such rules | The log would have to count them in its state machine, and lists of names would stay impossible |

A table reads the payload only of packets within the bounds of its rules' destinations, ports and protocols. Two lists for distant addresses therefore cost the packets between them too.
A rule gets such a table only if over 4 have its header in a build, or 8 share its bucket in an insertion, so a single rule costs what it did.
There are at most 256 such tables. Rules of further shapes are scanned as before, and the API asks for a confirmation above 128 shapes.

`benchmarks/run condition-cost` on an idle 32-core VM, three alternating runs beside one of `kernel-cost`. A query matches no rule.

| rules | kernel before, ns | after | in memory before, ns | after |
| --- | --- | --- | --- | --- |
| 1 name | 158 to 169 | 158 to 175 | 44 to 48 | 50 to 52 |
| 100 names | 2,342 to 2,633 | 104 to 187 | 2,045 to 2,096 | 21 to 26 |
| 100,000 names † | | 158 to 170 | | 18 to 25 |
| 100,000 signatures † | | 235 to 323 | | 55 to 84 |

† At a load average of about 100, where 100 names took 126 to 135 ns and 19 to 21 ns. The idle runs' baseline had 100,000 equal rules, which made it slower than the list itself.
The queries share one suffix, so they read one bucket. The signatures' packets read random buckets, and show the cost with cache misses.

Linux 6.1's verifier now takes 194,709 instructions.

## Wrong guesses

- The first search continued after a row had requested the payload. Each of 100 name rules was then visited twice.
- The arena had no room for a second copy of a set, so each replacement loaded the program again: 300 ms for 500,000 prefixes. It now takes 24 to 70 ms on a busy machine.
- The first baseline of the passing cases was a drop rule. It skipped the work of a passed packet, and overstated their cost.
- [Loading both halves of an IPv6 leaf at once](deferred-conditions-prefetch.patch) should have saved a cache miss. On an idle machine, a hit took 257 to 269 ns with it and 244 to 285 ns without.
- The verifier's cost on a new kernel (11,634 instructions) said nothing of Linux 6.1 (208,710), which verifies each branch of a row's test once per iteration of the search.
  One call for all deferred conditions cut that to 188,741. It also put the payload's test before the set's; the figures above predate it.

## What remains

- **An IPv6 set misses its 150 ns.** The obstacle is memory: 500,000 prefixes have 16 MB of leaves, against 4 MB in IPv4.
  At a load average of over 170, a kernel hit took 85 to 93 ns with 5,000 prefixes, 200 to 249 with 50,000 and 424 to 621 with 500,000, although the last has only one more level than the first (three runs each).
  Leaves with 32 bits of each key would fit in 4 MB. But a hit in a /64 or a /128, as half of the benchmark's are, would still read the whole key from memory.
- Rules that differ only in their set are tested one after the other.
- If a flood shares its source address with the players, the detector's own rule for that source stays until it expires, although the operator's payload rule already stops the flood.
