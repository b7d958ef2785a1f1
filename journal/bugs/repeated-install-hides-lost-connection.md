# repeated-install-hides-lost-connection

Found by an independent test of the operator's tools.

- Symptom: A second `./install`, after an interrupted or failed one, exited with 0 for an agent that was cut off.
- Cause: The script derived the required state from the running process, with credentials that the first run had already replaced.
- Fix: It stores the required state before its first change, and deletes it only after success.
- Test: `repeated_install_fails_until_the_agent_is_connected_again`.
