# A suppression did not end without the log

- **Found by** an independent test of the log.
- **Symptom.** A cut-off site passed a flood 17 s after its suppression had expired.
- **Cause.** Only a change from the log ended a suppression.
- **Fix.** A server that is not connected adds the time since the last tick to log time. Once it is connected, the log decides again, so that all servers agree.
- **Cost and limits.** Log time omits outages of the whole log, so after one the suppression returns for its remaining log time. A restart without the log counts from the stored state again.
- **Tests.** `suppression_ends_on_time_at_a_site_without_the_log`.
