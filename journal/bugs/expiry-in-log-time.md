# Expiry in log time

Found by an independent test of the commands and reports, of the log and of the operator's procedures.

- Symptom: After an outage of the log, events, the history and suppressions gave expiries that were early by its length. So did the listing of an agent that had restarted without the log, and its export then gave an allowlist entry 1 s.
- Cause: Log time omits outages. Only listings converted it, with an offset that was 0 until the process had a tick.
- Fix: The node keeps the offset, also on disk, and converts every expiry that leaves it.
- Cost: Expiries are within 5 s. After an outage, each event of a rule with a TTL copies that rule.
- Tests: `expiry_is_on_the_wall_clock_after_an_outage_of_the_log`.
