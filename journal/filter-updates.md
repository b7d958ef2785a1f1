# Changing the filter under traffic

## Problem

An agent applies 3,000 changes/s within a budget of 5% of a core. Workers must not block or see half of a revision, and an idle or descheduled worker must not block the writer.
With the first filter's mutex, a 100,000-rule snapshot stopped both classification and detection.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Cost |
| --- | --- |
| Rebuild and swap | 60 to 245 ms per batch at 100,000 rules (the measured build time) |
| A persistent tree of `Arc` nodes | Copying a node updates the reference count of each child: 5 us or more per change, and 8-byte pointers in every bucket |
| Versioned entries, edited in place | Every read tests versions, vector loads race with writes, and garbage needs a compaction pause |
| Two copies of a flat arena: edit one, swap, copy the dirty lines back | Twice the index memory. Plain slices, and no `unsafe` |

The rules themselves, 12.8 MB of 29, are stored once, in copy-on-write chunks of 16. Each worker has its own counters, tagged with the rule's generation, so that reusing a slot needs no coordination.
A change costs 1.1 to 2.6 us of CPU in batches of 150 (6.4 us for overlapping ranges): under 1% of a core at 3,000/s, with warm caches.

## A worker held the standby copy for too long

The writer waits briefly for the last reader of the standby copy, and then copies the index. At first a worker held one snapshot for a whole batch. A batch of 2,048 packets at 6 Mpps takes 340 us,
as long as the interval between single changes, so the writer often waited or copied. Workers now load the snapshot for each chunk of 256 packets.

| One change beside a busy worker, 100,000 rules, 32-core VM | Median | p99 | p99.9 | Worst |
| --- | --- | --- | --- | --- |
| A snapshot per batch | 11 us | 897 us | 3.5 ms | 4.6 ms |
| A snapshot per chunk | 8 us | 51 us | 80 us | 4.4 ms |

## What the tree still missed

- **1 ms for every change.** The worst were 4.4 to 5.0 ms; a subtree rebuild or a copy of the index takes that long. Growth that triples the root rebuilds everything.
  Rebuilding in the background would fix it, at the price of replaying the changes made meanwhile.
- **10% of throughput at 3,000 changes/s.** In batches of 150 the medians were 5% to 15%. One at a time they were 16% to 50%, against -18% to 27% in two runs of the commit before the per-chunk snapshots and bitmap leaves.
  Single runs differ by tens of points, and I did not isolate the cause. Two candidates: each swap moves the worker to a copy that is not in its cache, and each one empties the hot-rule cache,
  which fits the flood trace being the worst.
- **32 MB.** The heap is 28.8 MB after 20,000 changes, and 33.1 MB after 220,000. It was 35.5 MB when the arenas doubled instead of growing by a quarter. Freed nodes are reused but never compacted.

## Shared segments and background rebuilds

The hash tables ([filter-tables.md](filter-tables.md)) store their entries in immutable segments of about 36, and a change replaces one segment. Snapshots share all the others, so only the directories and the pointers exist twice.
A version for each 16 pointers lets any old snapshot catch up, which replaced the lists of dirty lines. Hot rules are compared with the snapshot instead of being discarded.

A rebuild runs on a temporary thread. It needs no log: it compares its clone of the rule store with the published one until at most 16 rules differ, and only then takes the writer's lock.
Growing from 0 to 100,000 rules at 30,000 single changes/s, the slowest change took 0.50 to 0.54 ms in four runs on a 32-core VM.

At first every rebuild started at once. In the 1,000-agent test, a flood's new rules made all agents rebuild together: 31% of 32 cores for 1.5 s, and time-to-drop rose from 0.8 to 2.4 s (that build had other changes too).
A rebuild that is not urgent now waits 5 to 30 s. A low thread priority was rejected, because the thread takes the writer's lock.

Sharing has a price: each change allocates, copies and frees cold memory. Microseconds per change, in batches of 150 after reading 24 MB of other memory; medians of 7 runs on a busy 8-core VM, which differ by about 20%:

| Version | us |
| --- | --- |
| The tree | 4.3 to 4.5 |
| Segments of 32 to 64 entries, pages of 16 rules, two standby snapshots | 6.5 |
| One standby, and a second only after a reader has held it | 6.1 |
| Versions for 16 pointers instead of 64; the whole segment loaded at once | 5.8 |
| Pages of 8 rules | 5.9 |
| Segments of 16 to 32 | 4.8 |
| Segments of 24 to 48, since 16 cost workers 8% against 64; new keys | 5.6 |
| Descriptors shifted instead of recomputed | 5.3 |
| The rules of 16 changes prefetched together | 4.4 |

So a change costs as much as with the tree, about 1.3% of a core at 3,000 changes/s. The allocator is a fifth of that; a pool of segments was not tried.

## A pool of pages and segments

Later the allocator was a third of a change's profile, so I tried the pool: each vector kept up to 512 replaced elements for reuse.
With batches of 300 at 100,000 rules, after reading 64 MB of other memory, a change took 4.6 us (4.0 to 6.0) without it and 4.3 us (3.0 to 4.8) with it; these are 8 alternating runs on a busy 8-core VM.
The time moved to the first write of the reused memory, which is just as cold. The pool was not kept.

Rows and buckets were later changed in place: see [rule-store.md](rule-store.md).
