# One invalid rule refused a whole batch

- **Found by** an independent test of the commands and reports.
- **Symptom.** A valid withdrawal in it was not applied.
- **Cause.** Rules were validated while the body was parsed.
- **Fix.** Each is validated as its own operation.
- **Tests.** `a_key_covers_the_whole_batch_and_an_invalid_rule_fails_alone`.
