# `upgrade finish` reported success through an agent of the previous release

- **Found by:** the first run of `.ci/upgrade` from release 0.2.0.
- **Symptom:** "Raised the feature level" and exit 0, while the log stayed at level 2.
- **Cause:** An agent raises the log to its own latest level, and the command did not read the reply's level.
- **Fix:** The command fails if that level is below its own.
- **Test:** `promises_hold_during_an_upgrade`, from 0.2.0.
