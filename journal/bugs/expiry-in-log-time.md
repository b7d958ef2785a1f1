# Expiry in log time

Found by an independent test of the commands and reports, of the log and of the operator's procedures.

- Symptom: After an outage of the log, events, the history and suppressions gave expiries that were early by its length. So did the listing of an agent that had restarted without the log, and its export then gave an allowlist entry 1 s.
- Cause: Log time omits outages. Only listings converted it, with an offset that was 0 until the process had a tick.
- Fix: From feature level 3 on, the log commits its leader's offset as a change of its own, before any expiry depends on it. Every server converts an event with the offset of that batch. Listings use it too, unless the server's own clock differs by 5 s. They then use the offset that the server measures and keeps on disk, as below level 3.
- Failed attempt: Converting events with each server's own offset. With skewed clocks one revision had different contents on different servers, and the check of P1 failed in 552 of 3,000 simulator seeds.
- Cost: An outage of 2 s or more takes one revision, with a `setting` event, if anything has an expiry. Below level 3, events keep log time: earlier releases could not apply that change (`known_bug_event_has_its_expiry_on_the_wall_clock_below_level_3`).
- Tests: `expiry_is_on_the_wall_clock_after_an_outage_of_the_log`, `event_has_its_expiry_on_the_wall_clock_after_an_outage_of_the_log`, `clock_offset.rs` of `flooddrop-log`.

The same cause was reported as expiry-in-log-time-after-outage, history-expiry-in-log-time and diverged-export-shortens-ttl.
