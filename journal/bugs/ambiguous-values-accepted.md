# Ambiguous values are accepted

Found by an independent test of the commands and reports.

- Symptom: `--ttl 3.600` was 3.6 s, and `192.0.2.1/0.0.0.0`, a host with a wildcard mask, was every address.
- Cause: Only counts refused a thousands separator, and the mask was read as a netmask.
- Fix: Both are refused.
- Tests: `skip_existing_does_not_rely_on_a_feed`, `a_list_that_says_more_than_its_addresses_is_refused`.
