# Dry run accepts a refused change

Found by an independent test of the commands and reports.

- Symptom: `--dry-run` succeeded for a feed over `rule_limit`, an import outside the token's prefixes, and a threshold that is too low.
- Cause: Dry runs skipped the checks of the agent and the log.
- Fix: The agent runs the operation on a copy of the log's state. `policy set --dry-run` asks it too, and with a read-only token warns that it could not.
- Tests: `a_dry_run_gets_the_refusal_of_the_write`, `a_dry_run_of_the_policy_gets_the_refusal_of_the_write`.
