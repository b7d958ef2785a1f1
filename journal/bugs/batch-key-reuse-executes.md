# A batch's key could be used for another request

- **Found by** an independent test of the log.
- **Symptom.** A longer batch or a single rule was saved under it.
- **Cause.** Only keys for the single operations were stored.
- **Fix.** At level 3, a batch claims its own key.
- **Tests.** `a_key_covers_the_whole_batch_and_an_invalid_rule_fails_alone`.
