# A bootstrap of the log gave a running attack a new ID

- **Found by** an independent check of a record of requests.
- **Symptom.** After `log bootstrap` and `adopt-log`, agents logged that their clocks had stood still, and ended the attack.
- **Cause.** The old log's time lagged by its outages, and the new log starts at the wall clock. Agents took that step for a suspension.
- **Fix.** The readings of log time start again with each log ID and epoch.
- **Tests.** `time_of_a_new_log_is_not_taken_for_a_suspension`.
