# Repeated command fails despite its key

Found by an independent test of the commands and reports. Open; no fix has been tried.

- Symptom: With the same `--idempotency-key`, a repeat of `allow remove`, or of the import of a listing with expiries, exits with 1. Nothing is applied twice.
- Cause: The command computes its request from the current rules or time, so the repeat is another request, or none.
- Test: `known_bug_repeated_removal_by_match_gets_its_first_outcome`.
