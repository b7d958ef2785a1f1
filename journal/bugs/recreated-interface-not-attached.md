# recreated-interface-not-attached

Found by an independent test on real processes.

- Symptom: A new interface with the old index or name had no filter.
- Cause: Only the index was checked.
- Fix: The link and the name are checked.
- Test: `interface_that_takes_the_index_or_the_name_is_attached`.
