# `log recover` started a second log beside a live one

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After the inventory went from three replicas to one, plain `log recover` succeeded while the other two confirmed writes.
- **Cause:** Only the automatic recovery compared the responding replicas with the log's voters.
- **Fix:** The commands count an unlisted voter as absent, so they need `--without-absent-replicas`.
- **Test:** `rebooted_replica_that_lists_only_itself_starts_no_epoch`.
