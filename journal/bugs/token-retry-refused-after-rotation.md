# The retry of a saved token creation got 400 after a key rotation

- **Found by:** an independent check of clients' records.
- **Cause:** The secret derives from the operator token, so the retry counted as a different request.
- **Fix:** It gets 503 if its key has saved a write and an equal token exists.
- **Cost and limits:** The first secret cannot be derived again. Revoke the token, and create it with a new key.
- **Test:** `a_saved_token_creation_is_not_refused_when_its_retry_derives_another_secret`.
