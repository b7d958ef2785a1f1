# A fetch from the old release revived a cleared override

- **Found by** an independent test of `cleared-override-returns-with-upgraded-server.md`, whose fix caused it.
- **Symptom.** An override was set and then cleared on a server of each release. It returned at the upgraded servers.
- **Cause.** A scheduled fetch fell between the two clears, and imported the old release's override.
- **Fix.** Those fetches keep an override only while this release has one with the same target.
- **Tests.** `fetch_during_an_upgrade_revives_no_cleared_override`, in `.ci/upgrade`.
