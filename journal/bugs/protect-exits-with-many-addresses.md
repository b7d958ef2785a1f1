# protect-exits-with-many-addresses

Found by an independent test on real processes.

- Symptom: `protect` exited with 10,050 addresses.
- Cause: Each was a prefix.
- Fix: Too many are merged.
- Test: `policy_covers_more_addresses_than_it_can_list`.
