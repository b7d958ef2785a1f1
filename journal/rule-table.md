# The agent's copy of the rules

**Problem.** An agent has about 35 MB and 2% of a core for 100,000 rules, 3,000 operations a second and
30 s of history. A decoded `Rule` is several times the size of its 64-byte encoding.

The table therefore holds the wire bytes, shared with events, and decodes on use. An operation is 32 bytes
of stream on average, so 4 MiB of history lasts over 30 s, and a snapshot of 100,000 rules is 6.5 MB.

Thread CPU time from `examples/apply_cost.rs`, three alternating runs on a busy 8-core VM:

| Table | Subscriber, per operation | Copy for a snapshot | Peak memory of the example |
| --- | --- | --- | --- |
| `BTreeMap` by ID | 993, 1,405, 1,035 ns | 12.9, 11.9, 11.5 ms | 82.0 MB |
| Pages of 64 consecutive IDs with an occupancy mask | 1,033, 875, 807 ns | 4.6, 6.6, 3.4 ms | 79.5 MB |

I expected pages to cut the time per operation by much more; the gain is within the noise. They stay for
the memory and the shorter pause on replicas. Either costs 0.3% of a core at full churn.

Dropping the full decode on receipt, together with sparing most subscribers the link emulator, took 6,000
subscribers from 16.9 to 12.7 cores. The two were not measured apart, and the runs were on different VMs.

**History on replicas** was meant to be 15 minutes of full churn. By the figures above, ten minutes is 58 MB
and about 2 s of CPU on every server, against 6.5 MB and 60 ms for the snapshot. So replicas keep 12 MiB.
