# Attack records are not synced

Found by a review of the design, and an independent check of recorded requests.

- Symptom: A power loss erased the last attacks of a site of one server, and up to the kernel's writeback delay of the history.
- Cause: Neither was ever synced.
- Fix: The attack table is synced at each save. Changed history files are synced at most once a second, without the lock that searches need.
- Cost: A power loss can still lose about the last second.
- Tests: `an_attack_is_synced_in_the_table_and_in_the_history`, which records the calls of `fsync`.
