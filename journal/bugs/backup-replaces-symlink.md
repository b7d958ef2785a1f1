# backup-replaces-symlink

Found by an independent test of the operator's tools.

- Symptom: `log backup LINK` replaced the symbolic link, and its target stayed stale.
- Cause: The atomic replacement renamed a file onto the given path.
- Fix: The path is resolved first. A dangling link, or a target that is no regular file, is refused.
- Test: `backup_replaces_the_target_of_a_link_unless_that_is_newer`.
