# An upgraded fleet kept a stale control allowlist

- **Found by:** an independent test of the operator's tools.
- **Cause:** `init` kept version 0 for unchanged content, and the log needs a greater one.
- **Fix:** `init` always replaces version 0.
- **Cost and limits:** None.
- **Test:** `an_unchanged_directory_of_the_first_release_gets_a_version`.
