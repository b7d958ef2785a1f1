# Admission control

Figures are from `benchmarks/run saturation`, in the development profile, **on a 32-core VM with a load average of 30 to 110**. Its servers are scaled down to about 37 kpps
(9 kpps for a crowd), floods last 5 s, and no physical card was measured. Cells are the median and range of 3 trials unless they say otherwise.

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

One server, with a real-time poll thread on its own processor. Rows marked † precede the last two changes below.

| load | measure | without | with |
| --- | --- | --- | --- |
| Bare SYN at 5x † | on time, % | 99.4 (98.9-99.5) | 99.4 (99.1-99.5) |
| Pulses of 50 ms | on time, % | 97.7 (97.7-98.1) | 99.4 (99.1-99.5) |
| Copies of queries at 5x † | known clients on time, % | 11.0 (6.1-19.0) | **97.0 (96.2-97.4)** |
| The same † | an operator's rule, ms | 139 (31-144) | 18 (7-25) |
| Copies of SYNs, with their challenge † | on time, % | 82.4 (80.7-88.7) | 84.3 (77.3-93.1) |
| A TCP crowd at 100% † | the crowd on time, % | 66 (54-73) | 84 (77-95), nothing shed |
| A TCP crowd at 200% † | the crowd on time, % | 12 (11-19) | 20 (14-22), nothing shed |
| First-time queries at 90% | packets shed | | 0 (0-0) |
| First-time queries at 200% | known clients on time, % | 28.8 (one trial) | 99.9 (99.8-99.9) |
| The same | the queries admitted, % | 46.6 (one trial) | **38.9 (38.7-39.2)** |

The crowd's rows differ only by noise, since each side calibrates its own load. At 5x the queue still lost 2.5 to 3.7% of the queries' flood, probably in stalls of over 1 ms; that was not traced.

With `--poller softirq`, whose queue held 16,384 frames, and whose `ksoftirqd` shared its processor with the VM's other work:

| load | measure | with |
| --- | --- | --- |
| Pulses of 50 ms | on time, % | 99.6 (99.2-99.8) |
| Copies of queries at 5x | known clients on time, % | 100 (100-100) |
| First-time queries at 90% | packets shed, of 165,000 | **20,667 (7,882-22,738)** |

Three servers, each with a real-time poll thread. One trial each of the first two rows lost 6% and 16% of its flood, which was not traced.

| load | rule, ms | on time, % |
| --- | --- | --- |
| Bare SYN at 5x | 75 (73-107) | 99.4 (**96.1**-99.4) |
| Pulses of 50 ms | 52 (47-101) | 99.1 (**90.4**-99.3) |
| Copies of queries at 5x | an operator's: 15 (12-18) | known clients: 99.5 (**98.6**-99.5) |

## Why it is off by default

- **It shed at 90% load in software interrupts.** The count fits one trial per 100 ms, so `ksoftirqd` probably never slept, because it competed for its processor. An idle machine has not been tried.
  With the real-time thread, earlier versions shed up to 1,022 packets at 90%.
- **A UDP crowd of first-time clients above 1.5 times the capacity loses about 8 points.** It equals the flood that no rule separates. A full queue drops for free, and shedding does not.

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
