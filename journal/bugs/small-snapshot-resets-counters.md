# small-snapshot-resets-counters

Found by an independent test on real processes.

- Symptom: Small snapshots reset counters.
- Cause: They cleared the filter.
- Fix: Every snapshot is a replacement.
- Test: `small_snapshot_keeps_the_counter_of_an_unchanged_rule`.
