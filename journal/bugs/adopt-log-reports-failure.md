# A successful adoption got 503

- **Found by** an independent test of the operator's procedures.
- **Symptom.** `adopt-log` exited with 1 in about 4 of 5 runs.
- **Cause.** The check of adopt-log-ignored-after-fast-clock read a flag that only the next tick clears.
- **Fix.** It also compares the stamp of the adoption.
- **Tests.** `tokens_are_those_of_the_restored_log_by_the_reply_to_its_adoption`.
