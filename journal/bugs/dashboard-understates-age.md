# The overview understated the age of its data

- **Found by** a trial of the dashboard.
- **Symptom.** It said 6 s for data that was 26 s old.
- **Cause.** Each refresh of another view reset that age.
- **Fix.** Only a refresh of the overview does.
- **Tests.** "the age of the overview includes the time in another view" in `dashboard.test.js`.
