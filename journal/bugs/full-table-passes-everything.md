# full-table-passes-everything

Found by an independent test on real processes.

- Symptom: Over 2^20 rows disabled the filter.
- Cause: The verifier refuses an arena of 2^29 bytes.
- Fix: The maximum is 2^28.
- Test: `verifier_accepts_the_largest_arena`.
