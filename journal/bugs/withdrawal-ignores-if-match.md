# Withdrawal ignores `If-Match`

Found by an independent check of recorded requests.

- Symptom: `DELETE` with a replaced version withdrew a colleague's update.
- Cause: Only updates read the header.
- Fix: The withdrawal carries the version to the log too.
- Tests: `a_withdrawal_honors_if_match`.
