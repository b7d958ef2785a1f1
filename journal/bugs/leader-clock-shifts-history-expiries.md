# A leader's fast clock moved the expiries in events and the history

- **Found by:** an independent review of the fix of `expiry-in-log-time`.
- **Symptom:** With a leader that was 1 h fast, the history gave a rule of 60 s another hour, while listings were right.
- **Cause:** A leader cannot tell a fast clock from an outage, and commits the same offset for both.
- **Fix:** If the offset puts the log's present 5 s or more into a server's future, that server converts events as it does listings. A `setting` event without a revision announces any change that the log has not.
- **Cost and limits:** After an outage, a server whose clock is that slow gives other expiries in events than its peers, as it already did in listings.
- **Tests:** `fast_clock_of_the_leader_moves_no_expiry_in_an_event`, `servers_agree_on_log_time_while_a_clock_jumps_after_an_outage`.
