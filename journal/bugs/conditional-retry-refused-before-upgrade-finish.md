# Below level 3, the retry of a saved conditional update got 412

- **Found by:** an independent check of clients' records.
- **Cause:** Below level 3 the agent compares `If-Match` itself, and only replicas know the idempotency keys.
- **Fix:** If the request has a key, and the rule's next version has its action, match, mode and author, the agent answers 503 and says so.
- **Cost and limits:** The same author's different request can get that 503 instead of 412. After a further update of the rule, the retry still gets 412. Earlier releases' replicas cannot carry the condition, so only level 3 is exact.
- **Test:** `a_repeated_conditional_update_is_not_refused_below_level_3`.
