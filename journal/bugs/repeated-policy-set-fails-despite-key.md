# A repeated update failed despite its key

- **Found by** an independent test of the manual.
- **Symptom.** With the same `--idempotency-key`, a repeat of `policy set` or `rule update` exited with 1 after another change, and that of `protected_prefixes-=` always.
- **Cause.** The command computes its request from the current policy or rule.
- **Fix.** It sends a fingerprint of its arguments. If `policy set` can no longer compute a request, it asks only for the key's outcome.
- **Cost and limits.** Below feature level 3 the log ignores fingerprints. The repeated update of a rule that has ended fails with `not_found`.
- **Test.** `a_repeated_update_gets_its_first_outcome_and_undoes_no_later_change`.
