# A handover lost the writes that a follower had forwarded

- **Found by:** an independent check of clients' records.
- **Cause:** Senders repeated their requests only if the follower stopped forwarding, which a fast handover never causes.
- **First fix:** They repeat them when the follower learns of another leader. One write in 200 still failed. By reading, it reached the new leader before a majority had answered that leader, which then discards it.
- **Fix:** They also repeat them when the follower applies the new leader's first entry.
- **Test:** `a_forwarded_write_is_repeated_after_a_handover_or_a_failed_forward` covers the repetition, and `no_write_through_a_follower_fails_in_a_handover` runs it on whole replicas. Without the second fix, it failed in 2 of 3 runs.
