# Another site's local rule could not be withdrawn by the command

- **Found by** an independent test of the commands and reports.
- **Symptom.** It was reported as unknown, and stayed in force (also batch-withdrawal-of-remote-local-rule).
- **Cause.** The command sends a batch, and only a single request searched other sites.
- **Fix.** Both search them.
- **Tests.** `batch_withdraws_the_local_rule_of_another_site`.
