# time-namespace-disables-filter

Found by an independent test on real processes.

- Symptom: Nothing was dropped in a time namespace.
- Cause: The lease used the shifted clock.
- Fix: The offset is subtracted.
- Test: `rules_drop_in_a_time_namespace`.
