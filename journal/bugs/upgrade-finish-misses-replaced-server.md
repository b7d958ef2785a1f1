# upgrade-finish-misses-replaced-server

Found by an independent test of the operator's tools.

- Symptom: `upgrade finish` succeeded while a replacement server ran the old release.
- Cause: The agent asked the servers of its outdated `directory.json`, and the log compared only the number of servers at each site.
- Fix: An agent whose directory is older than the committed inventory refuses to confirm the servers. That missed a fleet of 0.1.0, whose directories have no version, so the request also names the servers that were asked, and the replica compares them with its own directory.
- Test: `only_a_directory_that_is_not_outdated_can_confirm_the_servers`, `the_level_is_not_raised_by_an_agent_that_asked_too_few_or_other_servers`.
