# Repeated command fails despite its key

Found by an independent test of the commands and reports.

- Symptom: With the same `--idempotency-key`, a repeat of `allow remove`, or of the import of a listing with expiries, exited with 1. Nothing was applied twice.
- Cause: The command computes its request from the current rules or time, so the repeat was another request, or none. `rule withdraw ATTACK` and `--skip-existing` do the same.
- Fix: An import is split into parts before anything is left out, and each part has an `Idempotency-Fingerprint` of the file's content. A withdrawal finds in the history which rules it selected before, and the log accepts only the selection that the key belongs to.
- Rejected: A fingerprint for withdrawals. If the first attempt had ended only some rules, the repeat would have reported their outcome for the others.
- Limit: A withdrawal must be repeated through a server whose history has it. Below feature level 3 the log ignores the fingerprint.
- Tests: `repeated_removal_gets_its_first_outcome`, `repeated_import_of_a_listing_gets_its_first_outcome`.
