# upgrade-finish-misses-replaced-server

Found by an independent test of the operator's tools.

- Symptom: `upgrade finish` succeeded while a replacement server ran the old release.
- Cause: The agent asked the servers of its outdated `directory.json`, and the log compared only the number of servers at each site.
- Fix: An agent whose directory is older than the committed inventory refuses to confirm the servers.
- Test: `only_a_directory_that_is_not_outdated_can_confirm_the_servers`.
