# What a rule costs in an agent

## Problem

With 100,000 rules and 3,000 changes a second, an agent took 3.5% of a core and 49 to 68 MB. The targets are 1.2% and 32 MB,
and the limit is about 0.3% and 18 MB. A million rules took 350 MB and 2.3 s to start, against 180 MB and 1.5 s, and a feed ended at 600,000.
Each change copied a page of rows and a segment of the index, and decoded the rule's reason and evidence, some of them twice.

**Method.** Unless noted, figures are from a 32-core VM with a load average of 40 to 100. Old (d4681d0) and new ran side by side, so their ratio holds,
but each is slower than on an idle machine. Sites had 4 servers, which all keep the stream's history (4 MB).

## Result

`benchmarks/run agent-cost --servers 4`, one run each. CPU time is not scaled; an empty wake-up took 22 to 25 µs. The new build also commits routine batches in groups
and keeps less history, which shows in the control and blocking threads.

| Old, new | % of a core | Filter, events and disk | Control thread | Private MB |
| --- | --- | --- | --- | --- |
| Operator's rules | 3.43, 2.57 | 1.89, 1.23 | 1.39, 1.26 | 46.7, 34.6 |
| Automatic rules | 3.91, 2.84 | 1.72, 1.08 | 2.00, 1.64 | 66.7, 53.8 |
| Operator's rules, kernel filter | 4.99, 3.87 and 3.95 | 2.96, 2.16 and 2.21 | 1.56, 1.33 | 48.2, 36.7 |

Both targets are missed. Of the operator's 2.57%, the filter and the events are 0.95%, the disk 0.28%, and the control thread 1.26%, much of which is waking and detection.
Some runs of both builds reported a write that the harness did not send, because too many were pending.

| `benchmarks/run large-feed`, one run each | Old: 980,000, no feed | New: the same | New: a feed of 1,000,000 |
| --- | --- | --- | --- |
| Import, until a second site enforces it, s | 13.1 | 12.9 | 11.0 |
| Slowest urgent write meanwhile, s | 3.1 | 2.0 | 5.0 |
| Agent; the importing one; a replica, MB | 302; 455; 143 | 169; 172; 128 | 166; 182; 269 |
| Start from a snapshot; from the import's records, s | 2.2; 2.2 | 1.4; 1.6 | 1.5; 1.8 |

A second run of the feed, beside more load, took 21 s, delayed a write by 7.5 s, started in 4 to 5.7 s, and left the importing agent at 324 MB. These are IPv4 addresses. An IPv6 rule has a second cache line: a million took 249 MB, and 1.8 s to start.

## The filter, in place

| Option | Verdict |
| --- | --- |
| Edit under a lock | Workers wait |
| Two complete copies | Twice the memory |
| A main index and a small table of changes | One more probe for each packet |
| Epochs, with a list of freed rows | Every holder of an old state, such as a rebuild or a replacement, must be tracked |
| **Cells that are written once** | Chosen: the writer only fills memory that no state reads, so nobody is tracked |

A page has 32 rows, and each state has its own bit set of the live ones. A removal clears a bit. An insertion claims an unused cell, and copies the page only if its cell was used before.
Slots are assigned from pages with at least four free, which spreads that copy. Changing a live rule's match still copies its page.

A segment has free space at both ends. A changed bucket is written *before* the entries, because a scan reads past a bucket's end but never before its start.
Removing a bucket's first or last entry only changes its descriptor.

| One process, batches of 300 after reading 64 MB | Old | In place, rows of 64 B |
| --- | --- | --- |
| µs per change, 100,000 signatures, six alternating runs | 2.2 to 3.1 | 1.5 to 1.9 |
| MB, new; after churn | 19; 19 to 20 | 12.9; 14.3 to 15.5 |
| MB for a million addresses | 196 | 134 |

I had expected three times less. What remains is flat: about eight cache misses, which are prefetched in groups of 16, and compiling the match.
Grouping the map of IDs by 64 consecutive IDs then took it from 19 to 5 MB at a million rules (computed).

**The search became slower.** On an idle machine, the geometric mean of 14 shapes and 5 traces at 100,000 rules fell from 22.6 to 21.3 Mpps (medians of 3).
My first guess was the handles of segments, which had doubled. Halving them changed nothing: 23.8 against 22.4 (medians of 5). My second was the removed entries, but
segments without free space were as slow. The cause was five more instructions in each of two loops, which tested that a bucket and a row belong to the state.

| New over old, in one process with the same keys | Legitimate | Flood | Uniform | Near miss |
| --- | --- | --- | --- | --- |
| 1,000 rules, with those tests | 0.94 | 0.98 | 0.94 | 0.96 |
| Only debug builds test | 0.97 | 0.98 | 0.98 | 0.98 |
| The same at 100,000 rules | 1.02 | 1.03 | 0.94 | 0.98 |

So the filter was still about 2% slower, until [filter-speed.md](filter-speed.md). Three other forms of the tests were no cheaper. In-place writes have a stress test, and have not been run under Miri or a sanitizer.

**The kernel's copy** at first got a compacted segment, which made a kernel agent slower than before: 4.0% of a core in the filter and storage threads, against 3.3%.
It now mirrors the buffer, and writes only the new entries. A committed replacement can restore entries whose rows the copy has freed, so it rewrites the segments that differ.
A kernel agent still has the index in its own memory, since it is the source of those edits and answers `classify` and exported samples. Removing it was not tried.

## The log's table

A rule is a record of 16 bytes that refers to its encoding. The digest of a snapshot covers those bytes, and relays serve snapshots, so every server needs all of them.

| Change | Gain by itself |
| --- | --- |
| Consecutive rules share the bytes after their match: times, author, reason and feed | About 16 bytes for a listed address, whatever its reason, instead of 28 and more |
| The index of destinations has 255 partitions, built when first searched | Its tree was 9% of the control thread under automatic churn, and 5.3 MB |
| A renewal touches neither the detector nor the filter, and the filter decodes no reason or evidence | Not measured apart. A third of automatic changes are renewals |
| A snapshot's event stores runs of rules | 3 bytes per rule instead of 24 |
| That, stored batches that no longer hold the file's buffer, and `malloc_trim` after 50,000 rules | A million rules: 188 to 166 MB after the import, and 209 to 168 after a start |

One lazy index would have cost about 50 ms (computed) at a site's first attack. With partitions, only a search for a /20 or wider does that.

**Evidence stays in memory**, at about 70 bytes per automatic rule (computed). On disk, a cut-off server could still serve it, but each expiry's event and each snapshot
would read it back, and a failing disk would change the API's answers. It is the next 7 MB.

## One thread

The storage thread used to apply the batches that it had written, which had saved 0.3% of a core ([agent-threads.md](agent-threads.md)).
With the switch as the only difference, the two threads took 1.47% together in both cases, and woke 11 times more per second. So the enforcer now applies everything.

## Why 1.2% is out of reach

Two sites of 60 ran the churn of `scenarios/scale/full-size.toml`, and only the second took writes. The servers of the first alternated between the variants, so
one run compares them. The 32-core VM had a load average of 40 to 110. An agent took 4.2% of a core, and its generator 0.7%.

| Share of the process's time | % |
| --- | --: |
| The filter's update, without the allocator | 19 |
| The allocator, in all threads | 14 |
| The generator and its records | 12 |
| System calls and the event loop | 14 |
| Site rounds and samples | 8 |
| Signatures of the batches | 5 |
| Events for the node and the detector | 5 |
| The log's table, and decompression | 5 |
| The event buffer | 3 |

No function has over 3.4%. The time goes to cache misses: up to 20 batches a second each start cold, on a core that other processes used meanwhile.

| Variant, 7 or 8 servers each | % of a core, with the generator | Anonymous MB |
| --- | --: | --: |
| glibc | 4.94 | 39 |
| jemalloc; with one arena and a decay of 1 s | 4.79; 4.90 | 46; 45 |
| jemalloc with one arena and huge pages | 4.51 | 55 |
| mimalloc | 4.77 | 48 |
| glibc with a larger thread cache | 5.09 | 45 |

I had expected a tenth from another allocator, and got 3% for 7 MB. Refilling a page at 8 free slots instead of 4 left the enforcer's time as it was (1.46 and 1.51%).
`ed25519-dalek` verifies in 42 µs instead of 54, which would save 1% (computed) for a second library of curves. None was kept.

The remaining factor of three needs fewer batches, which a withdrawal's deadline forbids, or one record that the stream, the table and the filter share.

## A million rules

The commit of an upload is one command, so that a feed is replaced atomically. It takes a replica about 2 µs per rule, spread over decoding the parts, comparing the feed and
indexing the rules, and every other write waits for it. Each agent's control thread then needs about 0.8 s. Moving that work to the arrival of the parts was not built. [Lists are now written in steps](stepwise-lists.md).

A profile of a replacement is flat: no function has a tenth of the replica's 5 s. Beside other load, an allowlist entry waited 5.4 s for an import, 6.2 s for a replacement, and got 503 after 9.5 s
when IPv6 entries with a TTL replaced the feed. Merging a feed's entries held the API's thread for 1.1 to 1.3 s, and now runs on the blocking pool.
