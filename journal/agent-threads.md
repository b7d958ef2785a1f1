# The agent's threads, and what they cost

## Problem

The node is one state machine with one ordered output queue. Its shell must carry that queue out so that neither a slow disk nor a large
API request delays detection, within 1% of a core normally and 5% under attack and churn. The two pull apart: isolation needs threads, and
on a 32-core VM with 1,000 agents each thread wake-up cost 40 to 60 µs, because caches are always cold there.

## The order "record, mark, filter" on a slow disk

The first design writes the record, then the high-water mark, then the filter. Taken literally, a stalled disk stops every change. These
options were compared by argument, not built:

| option | stalled disk | killed at a random time under churn |
| --- | --- | --- |
| Wait for every write | No new rule, local ones included | The disk has reached the mark |
| Never wait | Unaffected | The disk may be behind the mark, so a server that restarts while cut off enforces no global rule |
| **Wait 50 ms at most, and not at all once a new local rule is queued** | Log changes are late by 50 ms and up to one round | As the first, unless the disk was slow at that moment |

Safety needs only the mark to precede the filter: a disk behind the mark is distrusted. So the wait is for availability, and can be bounded.
`stalled_disk_does_not_stop_filtering` blocks the writer on a FIFO to show it. The mark is still written synchronously, which is why the
runtime directory belongs on tmpfs. The write queue needs no limit of its own, because a snapshot discards the writes queued before it.

Replies to API reads go through the same queue as filter changes. So a client that has seen revision R finds R in `/v1/classify`, and the API
needs no second copy of 100,000 rules. A search copies 2,000 shared rules at a time from the control thread and decodes them elsewhere.

## Wake-ups

The first version sent each batch to a storage thread and an enforcer thread, and the storage thread then acknowledged to the enforcer. My guess
was 5 to 10 µs per wake-up. With 1,000 agents the enforcer woke 62 times a second, storage 33, the API thread 31 and the history's blocking thread
11: 0.6% of a core per agent, or 6 cores of the machine.

Three changes followed. Each affects different threads, so one comparison separates them. `benchmarks/run agent cost`, 32-core AMD EPYC VM, three
alternating runs, range over 6 agents, in percent of a core, with the first (locked) filter:

| change | threads | load | before | after |
| --- | --- | --- | --- | --- |
| Read sFlow before each other input, and never wake for it | control | 100 datagrams/s | 1.29-1.61 | 0.96-1.25 |
| The storage thread applies the batch that it wrote | storage, enforcer | 3,000 changes/s | 1.31-1.60 | 1.05-1.21 |
| The history's write interval doubles up to 1 s under churn | api, blocking | 3,000 changes/s | 0.29-0.32 | 0.16-0.18 |
| All three | all | attack and churn | 4.15-5.79 | 3.47-4.78 |

Polling sFlow loses nothing, since samples are needed only when a summary is built. It needs a receive buffer that holds a round, so the agent still
wakes for each datagram where `net.core.rmem_max` is below 4 MiB. A fixed 1 s history interval would be simpler, but a kill could then lose an operator's
lone change; with doubling only sustained churn is at risk.

## What a request still delays

The benchmark probes `/healthz` every 2 ms during each request. The probe takes a local rule's path through both threads, and also waits for the API
thread, so its worst latency is an upper bound. With 100,000 rules, listing and searching stayed under 10 ms.

**An import of 100,000 rules is a miss:** 187 to 254 ms in six runs. Parsing is off the control thread, but the import is one atomic batch, and every agent
applies it in one step. A profile split the receiving agent's time in thirds: control (decoding each rule several times, and allocation), the filter update, and JSON
with the history. Removing it needs a log client that applies a batch incrementally and a filter that can publish a local rule during a bulk build. `local-rules.md` has the later fix.

## Memory

An idle agent's resident size is mostly the executable's pages, which processes share: 13.1 MB of 14.5 MB without traffic. With 100,000 rules and churn the first
version peaked at 103 to 121 MB, against a target of 96. heaptrack put 25.6 MB of a 73.8 MB heap in decoded rules that the first filter kept, and 15 MB in its tables, against 5.6 MB
for the same rules in the log's encoding. The current filter takes an iterator of changes and keeps no decoded rule. Events, pages and the history hold encoded rules, and a reply of over
10,000 rules is streamed.

With the current filter, one run each on a busy 8-core machine, range over 6 agents, whole process:

| allocator setting | peak | after 60 s of churn | CPU |
| --- | --- | --- | --- |
| glibc's default | 91-101 MB | 91-101 MB | 5.9-7.6% |
| `MALLOC_MMAP_THRESHOLD_=262144` | 84-85 MB | 80-81 MB | 6.5-8.6% |

So 10 to 20 MB is large buffers that were freed, but that glibc keeps once it has raised its mapping threshold. The executable now fixes the threshold; see the [code review](code-review.md#memory).

With that threshold fixed, glibc also trims the heap above 128 KiB, so each mining pass faulted its buffers in again. A trim threshold of 4 MiB cut an agent's page faults under attack and churn
from 246 to 76 a second, side by side on the 8-core machine. CPU time there fell by only 2% (idle: 4%), and the peak rose from 69-75 MB to 73-79 MB. It was kept because on the
32-core VM page faults were a third of mining's time. Transparent huge pages with one arena saved 8% of the idle CPU time but cost 5 MB of the 24, and were not kept.

## The control thread's wake-ups

In a profile of an idle agent the largest function, the anomaly scorer, had 14% of the time. The rest is spread thinly over about 58 wake-ups a second (computed), each with cold caches and TLBs:
two for each round, ten log ticks, and timers and probes.

| changes, measured together | machine | before | after |
| --- | --- | --- | --- |
| A timerfd, as Tokio's wheel wakes twice for most 50 ms timeouts; no interest in the socket's writability; one system call for a recipient's fragments | 32-core VM, 6 agents, side by side | 1.36-1.69% | 1.19-1.45% |
| The scorer reads its 22 cells before it updates any; no probe of a confirmed member; maintenance on a round's timer | 8 cores, 12 agents, side by side | 1.31% | 1.20% |

**The target of 1% is still missed.** What would meet it is 100 ms idle rounds, which remove 20 wake-ups. They would add 25 ms to the mean time-to-drop (computed), which ranks higher.

Cost under churn follows the batch rate, not the change rate. A pacer that ended a batch at any 3 ms pause in the requests raised the benchmark from 7.0-8.6% to 9.3-11.3% on the VM, together with a costlier filter update.
An agent then had 274 context switches a second.

## A snapshot delayed local rules

A site with 80,000 rules was cut off for 105 s of full churn, and got a new flood every 150 ms around its reconnection. The snapshot cleared the filter and rebuilt it, while local rules waited:
up to 2.8 s on an overloaded 8-core machine. The old and the new rules also existed together, which explains the 112 MB of the ten-minute churn run.

Slices, as for an import, would show a mix of two states. Instead the difference is applied to a copy that shares the unchanged pages, on a thread of its own. Local rules go into both. They still wait
if the snapshot has a new allowlist entry or an observe mode, and for the control thread to decode it. Two runs of each, at the same time on a 32-core VM:

| | slowest flood (the usual ones take up to 105 ms) | largest agent after the snapshot |
| --- | --- | --- |
| Before | 254 and 400 ms | 117 and 112 MB |
| After | 200 and 112 ms | 104 and 106 MB |

## What did not lower the cost

In that run each agent also served 330 writes/s through its API. At 167 writes/s, a profile put a quarter of the process's time in the API thread and a tenth in forwarding, mostly in wake-ups and
system calls. That is most of the difference between testbed runs and `benchmarks/run agent cost`, whose agents serve none. Filter updates take about 4 µs each, against 1.8 with warm caches.

| attempt | idle CPU | under churn | memory | kept |
| --- | --- | --- | --- | --- |
| glibc's allocator, beside the next three on a busy 8-core machine, at 1,900 changes/s | 0.90-1.18% | 3.1-3.6% | 22-23 MB, peak 71-86 | yes |
| mimalloc 2 | 0.90-1.21% | 3.1-3.6% | 24-25 MB, peak 78-98 | no |
| jemalloc 5.3 | 0.96-1.24% | 3.1-3.7% | 24-26 MB, peak 87-99 | no |
| `glibc.malloc.tcache_count=1000` | 0.89-1.17% | 3.2-3.7% | 23-24 MB, peak 79-85 | no |
| No collection of samples before the log's inputs; 30 servers on a 32-core VM, three alternating runs | 0.85-0.92%, from 0.84-0.90% | | | no |
| Fat LTO with one code generation unit, in the same runs | 0.79-0.84%, from 0.85-0.92% | | 20 MB, from 22.5 | no |

The allocator had a fifth of the samples under churn, so I had expected more. Presumably those are cache misses on the memory itself, which any allocator's caller then takes.
Fat LTO does gain 9%, but a build takes 240 s instead of 77 s on 32 cores. `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` selects it.
