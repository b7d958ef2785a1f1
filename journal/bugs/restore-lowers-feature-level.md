# A restore silently lowered the feature level

- **Found by:** an independent test of the operator's tools.
- **Cause:** The level is part of the backup, and the command did not print it.
- **Fix:** It names a level below the latest, and the command that raises it. It does not raise the level itself, because a restore is also how a fleet returns to an earlier release.
- **Test:** `backup_of_the_second_release_is_restored_whole`.
