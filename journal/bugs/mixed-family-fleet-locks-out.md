# mixed-family-fleet-locks-out

Found by an independent test on real processes.

- Symptom: A rule cut the control path between families.
- Cause: Those entries were omitted.
- Fix: They name only the listener, and so exempt any source.
- Test: `host_of_another_family_reaches_the_replica`.
