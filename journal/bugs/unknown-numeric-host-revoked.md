# unknown-numeric-host-revoked

Found by an independent test of the operator's tools.

- Symptom: `host revoke 1`, for a new host named `1`, revoked another server.
- Cause: An agent whose `directory.json` lacked that name read it as a server's number.
- Fix: An agent whose directory is older than the committed inventory accepts only the large numbers of added hosts.
- Test: `an_outdated_directory_does_not_take_an_unknown_name_for_a_number`.
