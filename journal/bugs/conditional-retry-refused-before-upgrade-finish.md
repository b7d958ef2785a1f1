# The retry of a write that was saved below level 3 got a 4xx

- **Found by:** an independent check of clients' records.
- **Symptom:** A repeated `If-Match` update got 412. A repeated token creation or adoption got 400, as did a `keep_expiry` update that was repeated after `upgrade finish`.
- **Cause:** Below level 3 the agent checks conditions itself, and only replicas know the idempotency keys. They compare a request's bytes, which vary for these three.
- **Fix:** Before it refuses a request that has a key, the agent sends the withdrawal of a nonexistent rule under that key. A conflict shows that the key was used, and gives 503. So does a conflict of a request whose bytes vary with one that was saved below level 3.
- **Cost and limits:** Such a refusal takes a commit, and binds its key as at level 3. A different request under a used key can get 503 instead of 400. Earlier releases' replicas cannot carry the condition, so only level 3 returns the first outcome.
- **Tests:** `a_repeated_conditional_update_is_not_refused_below_level_3`, `a_saved_update_is_not_refused_after_a_further_update_below_level_3`, `a_request_that_level_2_saved_is_refused_neither_before_nor_after_the_upgrade`.
