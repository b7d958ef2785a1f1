# A follower discarded forwarded writes

Found by an independent test of the log.

- **Symptom:** A site got only 503 through a follower that could not reach the leader's port.
- **Cause:** The result of forwarding was ignored.
- **Fix:** After a failure, or 1.5 s without an acknowledgement, the follower offers no route for 5 s. A change of leader makes senders repeat their requests.
- **Tests:** `a_forwarded_write_is_repeated_after_a_handover_or_a_failed_forward`.
