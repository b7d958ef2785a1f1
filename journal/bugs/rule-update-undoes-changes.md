# Rule update undoes changes

Found by an independent test of the commands and reports.

- Symptom: `rule update` restored a replaced version, ended a rule through the clock of the client, and moved a rule between sites with numeric names.
- Cause: It wrote back all that it had read, without a condition.
- Fix: It sends the version that it read and `keep_expiry`, retries a conflict, and sends names of sites as strings.
- Cost: An agent of 0.2.0 ignores the version.
- Tests: `simultaneous_updates_keep_each_other_and_the_expiry`.
