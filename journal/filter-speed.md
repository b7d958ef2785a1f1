# Regaining the in-memory filter's speed

## Problem

Beside `rte_acl`, the filter had become 5 to 13% slower than release 0.3.0 at 100 and 10,000 rules. [rule-store.md](rule-store.md) explained 2%.

## Method

The 32-core VM was busy (load average 50 to 80), and has no hardware counters. So one program linked both versions, with the benchmark's mixed rules and traces, and
alternated between them in passes of 131,072 headers. Each version had 48 to 64 filters, since random hash keys alone vary a filter's speed. A figure is the median
ratio of adjacent passes, new over old, and repeats to about 0.03. `perf record -e cpu-clock` then compared the two versions loop by loop.

I had suspected the onset sampler and the new conditions. The sampler costs one branch per chunk, and the conditions about 1%. The loss was in how loops wait.

| Each change with the kept ones above it | 100 rules: legitimate, flood, uniform, near miss | 10,000 rules |
| --- | --- | --- |
| Before | 0.97, 0.97, 0.98, 0.96 | 0.86, 0.95, 0.94, 0.90 |
| **Prefetch the rows after the scan** | 0.98, 1.00, 0.98, 0.98 | 1.11, 1.04, 1.06, 1.05 |
| Compute the digests in a loop of their own | 0.94, 1.02, 0.95, 0.95 | 1.09, 1.00, 1.00, 1.10 |
| **Look for limits per source only after a deferred test** | 0.98, 1.09, 1.00, 1.00 | 1.10, 1.03, 1.02, 1.07 |
| **Align two buffers on the stack** | 0.99, 1.08, 0.98, 0.98 | 1.09, 0.99, 0.96, 1.04 |
| **No scalar remainder in four loops** | 0.99, 1.32, 1.00, 0.99 | 1.07, 1.23, 1.04, 1.08 |
| Read the candidate's slot after the scan too | 1.02, 1.30, 0.92, 1.07 | 1.10, 1.19, 0.96, 1.11 |

- **Prefetch.** A packet's scan is one long dependency chain, and the row's address was its end. Pages with separate extensions had lengthened it, also for the
  many packets with no candidate. A loop over the candidates alone has no such chain. At 100,000 rules, legitimate traffic went from 0.81 to between 1.0 and 1.3.
- **Alignment.** The hot rules' mismatches were a plain array. In one profile, a single store of it had a tenth of that function's time, as one that spans two pages would.
  That depends on the stack's address, so the gain does not show in a median.
- **Remainder.** `iter_mut().enumerate()` with indexing into other columns kept a bounds check, so the compiler left the last lanes of every chunk to a scalar loop.
  An index range lets it drop the check. Release 0.3.0 had this too.

The last row loses on uniform traffic what it gains on legitimate traffic, and was not kept.

The final code gave 1.01, 1.34, 0.99 and 0.99 at 100 rules, 1.01, 1.27, 0.98 and 0.97 at 1,000, 1.15, 1.20, 1.00 and 1.05 at 10,000, and 1.10, 1.13, 1.21 and 1.05 at 100,000.
So small rule sets are still 1 to 3% slower on uniform and near-miss traffic.

No test guards these: they change no result, and speed targets belong in `benchmarks/run filter`.
