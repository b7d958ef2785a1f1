# A suppression did not end without the log

- **Found by** an independent test of the log.
- **Symptom.** A cut-off site passed a flood 17 s after its suppression had expired.
- **Cause.** Only a change from the log ended a suppression.
- **Fix.** A server that is not connected adds the time since the last tick to log time, and ends the suppressions that have run out. The first attempt let the log decide again on reconnection. A second independent test (ended-suppression-returns-after-log-outage) showed that after an outage of the whole log, which log time omits, the suppression then returned and ended the live rule. An ended suppression now stays ended in that process.
- **Cost and limits.** The log refuses to publish the new rule until its own time has passed. A server that restarts before any peer has ended it counts from its stored state again. An outage of the whole log that is shorter than the suppression extends it by that time.
- **Tests.** `suppression_ends_on_time_at_a_site_without_the_log`, `ended_suppression_does_not_return_after_an_outage_of_the_whole_log`.
