# A missing overrides file hid its copy

- **Found by** an independent test of the log.
- **Symptom.** The override was gone after a restart, with no alert.
- **Cause.** The copy was read only if the first file existed.
- **Fix.** Both files are read if either exists.
- **Cost and limits.** None measured.
- **Tests.** `overrides_are_read_from_their_copy_if_their_file_is_missing`.
