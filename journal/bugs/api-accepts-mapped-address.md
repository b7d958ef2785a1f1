# API accepts an IPv4-mapped address

Found by a trial of the commands.

- Symptom: An allowlist entry for `::ffff:192.0.2.77` was saved, and matched no packet of that client.
- Cause: Only the commands refused it.
- Fix: The API runs the same check. The log does not, since it must replay saved entries.
- Tests: `mapped_address_is_refused`.
