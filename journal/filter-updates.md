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

## What still misses

- **1 ms for every change.** The worst were 4.4 to 5.0 ms; a subtree rebuild or a copy of the index takes that long. Growth that triples the root rebuilds everything.
  Rebuilding in the background would fix it, at the price of replaying the changes made meanwhile.
- **10% of throughput at 3,000 changes/s.** In batches of 150 the medians were 5% to 15%. One at a time they were 16% to 50%, against -18% to 27% in two runs of the commit before the per-chunk snapshots and bitmap leaves.
  Single runs differ by tens of points, and I did not isolate the cause. Two candidates: each swap moves the worker to a copy that is not in its cache, and each one empties the hot-rule cache,
  which fits the flood trace being the worst.
- **32 MB.** The heap is 28.8 MB after 20,000 changes, and 33.1 MB after 220,000. It was 35.5 MB when the arenas doubled instead of growing by a quarter. Freed nodes are reused but never compacted.
