# Admission control

Figures are from `benchmarks/run saturation`. Its servers are scaled down to about 37 kpps (8 kpps for a crowd), floods last 5 s, and no physical card was measured.
Cells are the median and range of 3 trials unless they say otherwise. "Results" has release builds on an otherwise idle 32-core VM (AMD EPYC), with five trials at a time on separate cores.
"What each change gained" has development builds at a load average of 30 to 110.

## The problem

A full receive queue loses every flow equally. Under a flood that no rule separates, 11% of the known clients' requests were on time, and every flood costs the requests before its rule.
A prototype that shed in XDP read veth's ring, and cost a crowd up to 15 points and the SYN challenge up to 31.

## The signal

| option | outcome |
| --- | --- |
| The ring's depth | Each driver has its own |
| The tracepoint `napi:napi_poll` (not built) | It attaches to the whole host, and costs a program call per poll |
| A cpumap queue (the prototype) | It needs another signal to start, and hurt the crowd |
| The loss counters | Most cards update them once a second, and only the agent can read them |
| Gaps between packets (not built) | After a packet that passes, idle time and the stack's work look the same |
| **The poll thread's count of voluntary context switches** | Chosen |

`ksoftirqd` and a NAPI thread sleep only once their queues are empty. So the filter reads `nvcsw` of the thread that runs it, at one passed packet in 32.
The kernel relocates the three fields, so no BTF parser is needed. It works on Linux 6.1, 6.12 and 7.3.

The signal cannot tell 100% load from 500%, because arrivals are paced by the stack until something is shed. So shedding starts as a trial of two intervals, which reveals the offered rate.
And it lags by the 2 to 4 ms in which interrupts poll, so it cannot clock the shedding itself: a model of the stack's time does, and the signal corrects that model's cost.

**Crowds are spared by not starting.** Real TCP clients send four established packets for each SYN, and shedding needs a majority of unconnected ones.

## Results

The load is 5 times the capacity unless a row gives another. A real-time thread polls each queue, on its own processor, except in the rows that say `softirq`. Bold misses a target.

| load | measure | without | with |
| --- | --- | --- | --- |
| Bare SYN | site's rule, ms | 32 (24-51) | 33 (27-33) |
| | on time, % | 99.3 (99.0-99.6) | 99.6 (99.6-99.7) |
| Bare SYN, three servers | site's rule, ms | 160 (88-198) | 54 (41-91) |
| | on time, % | **97.1 (96.4-98.5)** | 99.4 (99.3-99.6) |
| Pulses of 50 ms | on time, % | **98.3 (97.3-98.8)** | 99.5 (**98.7**-99.5) |
| Pulses, three servers | site's rule, ms | 90 (73-**278**) | 85 (66-86) |
| | on time, % | **91.7 (85.8-92.6)** | 99.4 (99.3-99.4) |
| Copies of queries | known clients on time, % | **5.7 (4.4-6.1)** | **98.9 (97.0-98.9)** |
| | an operator's rule, ms | 53 (43-405) | 5 (5-6) |
| The same, three servers | known clients on time, % | **10.0 (8.5-11.2)** | **98.3 (98.3-98.5)** |
| | an operator's rule, ms | 99 (77-101) | 16 (15-20) |
| The same, `softirq` | known clients on time, % | **0.2 (0.2-0.3)** | 100 (100-100) |
| | an operator's rule, ms | 648 (602-805) | 5 (5-21) |
| Copies of SYNs, with their challenge | on time, % | **84.1 (78.1-84.8)** | **88.0 (76.2-90.3)** |
| A TCP crowd at 90%, `softirq` | packets shed | | 0 (0-0) |
| A TCP crowd at 100% | the crowd on time, % | 62 (61-64) | 69 (58-71), nothing shed |
| A TCP crowd at 125% | the same | 31 (31-45) | 30 (30-36), nothing shed |
| A TCP crowd at 200% | the same | 18 (13-18) | 16 (15-19), 0 (0-166) shed |
| First-time queries at 90% | the queries admitted, % | 100 (99.8-100) | **98.6 (91.4-99.9)** |
| The same, `softirq` | the same | 100 (100-100) | **92.9 (86.8-99.1)** |
| First-time queries at 110% | the same | 85 (80-86) | **76 (75-79)** |
| At 150% | the same | 64 (61-64) | **52 (50-54)** |
| At 200% | the same | 49 (46-51) | **33 (31-36)** |
| | known clients on time, % | 31 (23-40) | 99.5 (97.5-99.8) |

In the rows of crowds and of first-time queries, "without" stands for no defense, since the agents derive no rule. The TCP crowds differ by less than their noise, which is far above 2 points.

## What stands in the way of each target

| target | state | obstacle |
| --- | --- | --- |
| A site's rule in 250 ms, and an operator's in 1 s | Met. Without admission control, 1 of 15 trials took 278 ms | |
| 99% on time under steady floods and pulses | Met with it for bare SYNs and pulses, in 11 of 12 trials | Without it, the queue loses all flows until the rule: 1.5 to 3.4% of a site's flood, and 14 to 24% of its pulses |
| The same under copies of SYNs | Missed either way | The queue still loses 9 to 21% of the flood under the challenge, and the clients lose about as much; that loss was not traced. Shedding runs after the challenge, so it cannot relieve that queue: it shed under 0.3% |
| 99% of known clients | Missed by 0.1 to 2 points with the real-time thread | The queue loses 1.1 to 2.8% of the flood although the filter sheds, and known clients lose as much. With the 16,384 frames of `softirq`, neither loses any. The veth's 256 frames last 1 ms |
| No allowlisted packet is shed | Met in `shedding::allowlisted_packet_is_not_shed`. These trials do not count it | |
| Nothing is shed up to 90% load | **Missed for UDP in 6 of 6 trials**, with 118 to 18,109 packets | The signal says only that the thread has not slept, which also happens at 90%. The trial that reveals the offered rate sheds by itself |
| A crowd within 2 points | Not distinguishable for TCP. **Missed by 10 to 16 points for first-time UDP clients** | That crowd equals the flood that no rule separates. A full queue drops for free, and shedding costs time and leaves the stack headroom: with it, the queue lost only 0 to 6% |
| The challenge within 2 points | Not distinguishable: the ranges overlap | |

So it stays off by default. I had blamed the shedding at 90% on other work that competed for the processor. The idle machine sheds too.

## What each change gained

| change | effect |
| --- | --- |
| One call instead of eight, a cache for the protected prefixes, and the flow summary | A shed SYN takes 469 instructions instead of 772. With 100 prefixes, a SYN, an ACK and a datagram took 353, 251 and 449 ns instead of 568, 985 and 811 (one run each) |
| Comparing a busy period with the last second's peak rate, not the last 34 ms | At 90%, 0 (0-485) packets shed instead of 162 (0-1,022) |
| Continuing above 1.5 times the capacity instead of 1.25, and a cost that falls ever faster | Not measured alone. Before, noise kept it shedding at 1.17 times, and one trial admitted only 23% |
| **Failed:** adapting the cost at every eighth packet ([patch](admission-control-fast-controller.patch)) | At 150%, 43 to 57% were admitted over four settings, against 51%, and 61% without shedding |

While nothing is shed, a passed packet costs 0.17 calls in all, and 282 instructions, within the limits that it had before.

**Wrong guess:** that the first trials' 3 to 7% of loss came from the controller. The poll thread waited for a processor, and 256 frames last 1 ms at 5x.
A real-time thread alone was worse, because the servers that it woke waited behind it. It needs a processor that the trial's other threads avoid.

## Open

- Overload behind the queue, in RPS or an application, is not seen.
- A thread that busy-polls never sleeps, so it gets a trial each time its busy period has doubled. That was not tested.
- Queues share a state if their interfaces' indexes are equal modulo 8.
- A flood from fixed addresses and ports that the host answers is `established`, and is not shed.
