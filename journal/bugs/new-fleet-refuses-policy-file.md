# A new fleet refused a policy file

- **Found by** an independent test of the manual.
- **Symptom.** Every new fleet's history began with a `gap`, so a file that was older than the fleet needed `--force`.
- **Cause.** The check for missed changes expected the first policy at revision 1, but it has revision 2.
- **Fix.** It expects revision 2.
- **Test.** `a_new_fleet_accepts_a_policy_file_that_is_older_than_it`.
