# The import of a filtered export withdrew the rest of its feeds

- **Found by** an independent test of the commands and reports.
- **Symptom.** 99 of 100 allowlist entries ended.
- **Cause.** Each feed that the file named was replaced.
- **Fix.** The log adds an export's rules to their feeds. A first fix read each feed and wrote it back, which could undo a refresh.
- **Cost and limits.** Adding to a feed that has other rules needs feature level 3.
- **Tests.** `the_import_of_an_export_withdraws_no_rule_of_its_feeds`.
