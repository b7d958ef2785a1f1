# A new log erased the site overrides of rebooted servers

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A site that had no power during `log bootstrap` deleted its overrides when it booted.
- **Cause.** Any change of the log's ID before enforcement was taken to mean that the overrides came from another fleet.
- **Fix.** Only registers that a server fetched while it had no confirmed state are discarded. They are not stored until it has.
- **Cost and limits.** None measured.
- **Tests.** `new_log_keeps_the_overrides_of_a_rebooted_server`, `server_without_state_keeps_no_override_of_another_fleet`.
