# A restart raised `allowlisted_flood`

- **Found by** an independent test of a site.
- **Symptom.** The only server of a site restarted under steady allowlisted traffic, and raised the alert.
- **Cause.** The usual rate started from the first site rate, which was still 0.
- **Fix.** After a restart, the first four measurements replace the usual rate.
- **Cost and limits.** An allowlisted flood that begins within 4 s of a restart raises no alert at that server.
- **Tests.** `baseline_after_a_restart_starts_from_a_complete_measurement`.
