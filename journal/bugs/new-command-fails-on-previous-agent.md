# New command fails on the previous agent

Found by an independent test of the commands and reports.

- Symptom: Between the installation of the package and the restart, `token create` and `rule update` failed.
- Cause: They sent `"prefixes": null` and `keep_expiry`, which 0.2.0 refuses.
- Fix: The first is omitted, and the update falls back to the remaining lifetime.
- Tests: `token_creation_and_rule_update_work_with_an_agent_of_the_previous_release`, against a mock.

The same cause was reported as new-token-create-refused-by-old-agent.
