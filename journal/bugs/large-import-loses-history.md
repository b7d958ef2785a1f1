# A large import lost history entries

- **Found by** an independent test of the commands and reports.
- **Symptom.** Replacing a feed of 550,000 addresses lost 486,144 entries, with no mark.
- **Cause.** The event buffer evicted what the history had not taken.
- **Fix.** Evicted events wait for the history.
- **Cost and limits.** Up to 2,000,000 further compressed events stay in memory while the disk stalls.
- **Tests.** `oversized_batch_is_retained_until_the_next`.
