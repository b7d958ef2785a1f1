# Saved writes were answered as refused

Found by an independent test of the log.

- **Symptom:** A retransmitted write got 400, 401 or 429, although it was saved (also overload-refusal-of-saved-write).
- **Cause:** Admission judged it by a state that was still being replayed, or by the queue, and ignored the cached reply.
- **Fix:** A cached reply replaces a refusal at admission. A replica that is behind the sender answers 503, and so does an agent for any refusal before consensus of a request that it has sent twice. Some definite refusals thus become 503. Waiting for the replay would have delayed every failover.
- **Tests:** `a_leader_that_has_not_replayed_its_log_gives_no_definite_refusal`, `no_saved_write_is_refused_as_overload_after_a_change_of_leader`. The first version of the latter passed without the fix, and the former covered only the agent's check. Each of the three checks now has a case that fails without it.

The same cause was reported as revocation-refuses-saved-write.
