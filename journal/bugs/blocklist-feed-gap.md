# A large feed replacement let blocked packets pass

- **Found by** a comparison of the manual with the code.
- **Symptom.** An address that both versions of a feed of 5,000 drop rules covered passed during the replacement, which the manual calls atomic.
- **Cause.** A batch of over 4,096 changes entered the filter in slices, and a feed's withdrawals precede its creations.
- **Fix.** Only a batch that just creates or just ends rules is sliced. Any other is applied to a copy on another thread, like a snapshot, so local rules still do not wait for it.
- **Cost and limits.** The changed rules are in memory twice until the commit. Not measured.
- **Tests.** `packet_that_both_versions_of_a_large_feed_drop_never_passes`.
