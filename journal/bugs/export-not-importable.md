# An export with a broad rule did not read back

- **Found by** an independent test of the commands and reports.
- **Symptom.** The import needed `--confirm-broad`.
- **Cause.** The export set `confirm_broad` only by prefix lengths.
- **Fix.** It confirms every rule.
- **Tests.** `an_export_of_a_broad_rule_reads_back`.
