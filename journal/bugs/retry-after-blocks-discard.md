# Retry-After blocks a discard

Found by an independent test of the connectors.

- Symptom: A notification that got a 400 with `Retry-After` was retried, and held up the site's later ones.
- Cause: The header was checked before the status.
- Fix: The status comes first.
- Test: `reply_decides_whether_and_when_to_retry`.
