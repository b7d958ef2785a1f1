# stale-backup-replaces-newer-backup

Found by an independent test of the operator's tools.

- Symptom: While only a lagging replica responded, `log backup` replaced a newer backup and exited with 0.
- Cause: The command did not read the existing file.
- Fix: It refuses to replace a valid backup of the same fleet that has a later position.
- Test: `backup_replaces_the_target_of_a_link_unless_that_is_newer`.
