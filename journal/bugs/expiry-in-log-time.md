# Expiry in log time (open for events and the history)

Found by an independent test of the commands and reports, of the log and of the operator's procedures.

- Symptom: After an outage of the log, events, the history and suppressions gave expiries that were early by its length. So did the listing of an agent that had restarted without the log, and its export then gave an allowlist entry 1 s.
- Cause: Log time omits outages. Only listings converted it, with an offset that was 0 until the process had a tick.
- Fix: The node keeps the offset, also on disk, and converts the expiries of listed rules and suppressions.
- Failed attempt: Converting events too. Each server measures the offset on its own wall clock, so with skewed clocks one revision had different contents on different servers, and the check of P1 failed in 552 of 3,000 simulator seeds. It was undone. The log would have to replicate the offset, at a feature level.
- Cost: Expiries are within 5 s.
- Tests: `expiry_is_on_the_wall_clock_after_an_outage_of_the_log`, `known_bug_event_has_its_expiry_on_the_wall_clock_after_an_outage_of_the_log`.

The same cause was reported as expiry-in-log-time-after-outage, history-expiry-in-log-time and diverged-export-shortens-ttl.
