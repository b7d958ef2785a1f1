# A restart with a million rules

`protect` once took 12.8 s to restart with a million rules. That was a single observation of an earlier build.

With 999,000 rules on single sources, a release build took 5.0, 5.8 and 6.9 s until it was ready, and peaked at 450 MB. The 32-core VM had a load average of about 120.
After SIGTERM the previous filter keeps dropping meanwhile, for its lease of 30 s. After Ctrl-C or a reboot, nothing is dropped until then.

One restart under `perf record`, in intervals of 0.25 s:

| Phase | Elapsed, s | CPU time, s |
| --- | --: | --: |
| Reading the agent's saved rules | 0.9 | 0.25 |
| Decoding and compiling them, and building the index | 1.6 | 1.2 |
| Copying the index to the kernel's arena | 0.4 | 0.25 |
| **The kernel allocates and zeroes the maps** | 2.1 | 2.0 |
| The verifier | 0.2 | 0.1 |
| The replica replays its log, on another thread | Ends 1.5 s earlier | 1.9 |

The counters are 805 MB of those maps: 24 bytes for each of 2^20 slots and 32 processors. Nearly all of their time is in `post_alloc_hook`, at 0.4 GB/s, probably because the VM's host must first provide each page.
It grows with the processors, so a server with 128 needs 3.2 GB.

Nothing was changed. The options were:

- Shared counters would remove most of that time, but every processor would then write the hot rule's cache line.
- Allocating the counters on a second thread would overlap only the copy, and save 0.4 s (computed).
- Taking over the previous process's counters helps only after SIGTERM, when the old filter still drops.
