# A refused import of an export saved its feeds

- **Found by** an independent test of the commands and reports.
- **Symptom.** The command exited with 1, after it had replaced a feed.
- **Cause.** Each feed was a request of its own, before the rest was checked.
- **Fix.** One operation imports the feeds' rules and the others.
- **Tests.** `a_refused_import_of_an_export_restores_none_of_its_feeds`.
