# Batches evicted idempotency keys

Found by an independent test of the log and the clients.

- **Symptom:** 51 batches evicted every key, so a retry recreated a withdrawn rule.
- **Cause:** Each operation took a key of its own.
- **Fix:** At level 3 a batch claims one key, and its results have their own cache of 500,000; once they are evicted, a retry gets 503.
- **Tests:** `batches_evict_no_other_key_and_are_never_applied_twice`.
