# One slow reply stopped a panel of the dashboard

- **Found by** a trial of the dashboard.
- **Symptom.** After a pause of 4 s, it was stale for over 25 s with no warning.
- **Cause.** A panel waited 20 times as long as its last request took.
- **Fix.** It backs off only after two slow replies in a row, and warns after 2.5 s.
- **Tests.** "a panel warns during one slow reply, and then refreshes as before" in `dashboard.test.js`.
