# `--skip-existing` relies on a feed

Found by an independent test of the commands and reports.

- Symptom: It left out an allowlist entry that only a feed held, and the feed's next refresh ended the exemption.
- Cause: Every rule without an expiry counted as lasting.
- Fix: A feed's rule does not count.
- Tests: `skip_existing_does_not_rely_on_a_feed`.
