# A fast path in the kernel filter

## Problem

With 100,000 rules and flows, the usual automatic rule cost 840 ns per flood packet, a challenge 668 ns, a packet without a match 250 ns and a stateless drop 80 ns.
The targets are 65, 80, 60 and 30 ns above an empty program. At 14 Mpps the fingerprints of refused packets lasted 28 ms, so no retransmitted SYN or ACK passed.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the fast path? | Stages of the one filter program. Sampling, taps, counters, modes, tunnels and the lease stay written once, and the differential test covers it with no second harness | A program in front, as in the prototype. It has a third fewer instructions, but repeats all of that, and takes only TCP and UDP |
| How does a hot rule respect precedence? | The agent finds the rules that overlap it. Each gets a bit in five small tables, which the filter reads in 30 instructions | A list of those rules costs about 40 instructions for each. The prefilter alone cannot tell a hot rule from the other rules of its group |
| How does the prefilter forget? | A rebuild that is spread over the batches | A count per cell and group: 25 MB (computed) |
| How does the Bloom filter stay complete? | The programs add only handshakes and new entries of the flow table. The agent adds the table and the sockets, and only while a hot rule needs them | Adding each sent packet costs every packet, and loses idle flows at a rotation |
| Does UDP skip its socket lookup? | No. `connect` on a UDP socket sends no packet, so no program could add the flow in time | Listing the sockets, which would drop an established flow until the next list |
| How are repetitions found at 14 Mpps? | The filter logs hashes, and the agent looks them up in bulk | Fingerprinting one flow in 256, as in the prototype. The table has room for 2.5% of the flows for a second, so a client with three repetitions would pass with a chance of 7% (computed) |
| How are extension headers bounded? | By a loop without calls or branches on their kinds | A limit of 8 or 16 headers. It would let a sender hide its ports from a rule, or lose its allowlist entry |

No helper function needs the GPL, so the programs still declare Apache-2.0.
Admission control belongs between `classify_packet` and `handle_packet`, where the packet's rule and the processor's statistics are known, and `check_absence` separates unconnected segments.

## Results

`benchmarks/run kernel-cost`, in ns above an empty program. Machine A is an otherwise idle 32-core VM (AMD EPYC family 25, Linux 6.18): the medians of three runs.
Machine B is of family 26 with Linux 7.3, like that of the targets, but had a load average of 50 to 120. Single measurements differ twofold on both, in step with xdp-filter's.

| Case | Target | Limit | A | B before | B after | Instructions before | after |
| --- | --: | --: | --- | --: | --- | --: | --: |
| Pass | 60 | 11 | 51, 67, 88 | 218 | 57 to 72 | 1,077 | 300 |
| Stateless drop | 30 | 5 | 35, 38, 44 | 64 | 31 to 54 | 678 | 370 |
| Drop that spares `established` | 65 | 7 | 63, 70, 72 | 729 | 82 to 100 | 1,738 | 531 |
| Challenge | 80 | 10 | 92, 95, 149 | 560 | 74 to 113 | 1,939 | 731 |
| xdp-filter | | | 101 to 172 | 134 to 167 | | | |
| UDP drop that spares `established` | | | 171, 186, 270 | 490 | 420 | 2,099 | 656 |
| Spared ACK, 100,000 flows | | | 153, 181, 272 | 493 | | 2,605 | 600 |
| Near miss | | | 197, 211, 295 | 296 | 232 | 1,428 | 1,112 |
| A random one of the rules | | 145 | 371, 392, 494 | 583 | 683 | 1,102 | 897 |
| 180 extension headers | | | 925, 929, 1,006 | 2,982 | | 9,044 | 9,995 |
| Egress | | | 113, 120, 123 | 148 | 152 | | |

A VLAN tag adds 10 instructions, and IPv6 20 to 60. Without a match, the other rule shapes went on B from 195 to 159 ns (`firewall`), 173 to 162 (`random_fields`), 272 to 151 (`blocklist`),
259 to 90 (`large_allowlist`) and 93 to 38 (100 rules).

The limit is computed: a minimal program for one rule (3 ns), with the unavoidable table loads and mispredictions. With 41 ns of driver time on both sides, A's medians are 2.1, 1.7, 2.3 and 2.7 times that limit.
What remains is instructions, at about 10 per ns. A stateful drop has these:

| Part | Instructions |
| --- | --: |
| Zeroing the packet's record, and parsing | 100 |
| The version of the rules, before and after | 30 |
| Prefilter | 50 |
| Hot rule and rivals | 100 |
| Flow hash, summary and port | 105 |
| Lease, budget and log | 70 |
| Counters, taps and sampling | 75 |

The assembler allocates no registers, so each stage reloads its fields from the stack, and the flow hash must stay that of the pinned flow table. I stopped there.

## Each change by itself

Each row turns off one change, on machine B. [The patch](kernel-fast-path.patch) has the switches.

| Without | Case | ns | Instructions |
| --- | --- | --- | --- |
| The parser for common frames | Stateless drop | 31 → 58 | 370 → 425 |
| The prefilter | Pass | 72 → 232 | 303 → 1,006 |
| Hot rules | Stateless drop; stateful drop | 31 → 175; 92 → 183 | 370 → 1,326; 531 → 1,447 |
| The flow summary | Stateful drop; challenge | 92 → 617; 113 → 273 | 531 → 722; 731 → 743 |
| The log of refusals | The same | 92 → 226; 113 → 263 | 531 → 558; 731 → 756 |
| Leaving the SYN's options as padding | Challenge | 113 → 166, with the benchmark's own call to restore the length | 731 → 732 |
| The cache of routes | Challenge | Within the noise | 731 → 842 |

Moving rare code out of line was not measured alone. In the agent's history, a loop that only loads 256 buckets halves the time per hash, from 20 to 10 ns, and huge pages save a fifth.

**The onset trigger** adds about 6 ns to each packet that no rule matches. At ten times the default sampling rate, a passed packet took 123 to 139 ns with dense samples and scoring, and 67 to 73 without.
Most of it is the socket lookup of each dense sample. A packet that a rule matches is neither scored nor sampled densely.

## Other interfaces

A handshake on an interface without the filter is missing from the flow summary, and its connection can move to an attached interface ([the bug](bugs/flow-summary-lacked-established-flows.md)).
So beside a management port, every stateful drop looked its socket up.

| Option | Outcome |
| --- | --- |
| **An egress program on those interfaces, which adds each sent SYN and SYN-ACK** | Chosen. Every connection has one. It is attached only while the summary is read, by a link of Linux 6.6 |
| The same before 6.6 | It needs a `clsact` qdisc, which outlives the agent and excludes an `ingress` qdisc, on interfaces that the operator has not named |
| `sk_lookup`, for listening ports only | It misses an outgoing connection from such a port |
| A packet socket with a BPF filter | It needs `CAP_NET_RAW`, and ends with the process, while the filter stays |

`benchmarks/run kernel-cost --unattached-interface --without-admission-control`, on machine A beside a run of `condition-cost`. Three alternating runs, each the median of 7, in ns. All but UDP have a VLAN tag.

| Case | Target | Before | After | xdp-filter, after | Instructions before | after |
| --- | --: | --- | --- | --- | --: | --: |
| Drop that spares `established` | 65 | 207, 230, 265 | **62, 69, 121** | 106 to 113 | 671 | 543 |
| Pass | 60 | 52, 52, 81 | 52, 53, 56 | 105 to 110 | 305 to 317 | 303 to 322 |
| Stateless drop | 30 | 48, 50, 51 | 38, 38, 74 | 105 to 167 | 382 | 382 |
| Challenge | 80 | 85, 87, 147 | 82, 92, 159 | 105 to 158 | 731 | 735 |
| UDP drop that spares `established` | 65 | 179, 180, 185 | 206, 232, 281 | 103 to 151 | 656 | 658 |

Only the first row's path has changed, so the other rows show the noise. On a busy machine, alternating runs gave 202 to 266 ns before and 190 to 265 ns after for UDP, and 380 to 493 against 71 to 110 ns for the first row.
Attaching to 100 veths took under 0.3 s. Detaching takes 35 ms each, which at first delayed a restart by 3.5 s; the next process now does that in the background.

## What remains

- **The stateless drop misses its target by 8 ns, and the challenge by about 10.** I read the executed instructions of a pass and of a stateful drop one by one. Repeated loads, a constant loop test and stores of zero are about 3% of them, and the stateless drop needs 20%. That is far below the noise above, so I changed none.
- **UDP needs its socket lookup**, because `connect` sends no packet. Only a cgroup's hook sees that call, and it would cover the whole host.
  A profile at a load average of 140 divides a drop of 275 ns as below. The lookup alone exceeds the target there.

  | Part | Share of the samples |
  | --- | --: |
  | The kernel's socket lookup, with its returns | 27% |
  | The cache miss of the flow summary | 23% |
  | That of the prefilter's source table | 13% |
  | All other instructions | 37% |

## Costs elsewhere

| Cost | Size |
| --- | --- |
| The agent's thread for the log, above 100,000 refused packets/s | 26 to 38 ns per packet on A, before the loop above, and up to 64 MB |
| Retransmissions, with 14 million flood packets between them | 81 to 85% of the clients have passed with their third, and 96 to 97% with their fourth |
| A selection of hot rules, which a batch of changes waits for | 3.6 ms at 100,000 rules, at most four times per second |
| The list of sockets, every 8 s while a hot rule needs it | 28 ms for 20,000 sockets |
| Maps | 5.4 MB more |

## Wrong guesses

- I took the challenge's hash, which lacks the source port, for the log. The first measurement at full rate passed 0.5% of the clients: with one sequence number, 1% of a flood from random sources repeats by chance, and overwrote their marks. A flood that really repeats itself still takes the marks, as it takes the budget.
- I sized the history for one second of the flood. At lower rates that saves nothing worth having, and loses the clients that wait 3 s.
- The prefilter had no table for the length or the TTL, since the benchmark's rules cover all values. One rule on the server's own port then sent all its traffic to the search.
- The prototype needed to turn its prefilter off for some rule shapes, because a packet that it could not decide was parsed twice. As a stage, it slowed the passing traffic of no shape. Packets that match a random rule gain nothing, and may lose a tenth.
