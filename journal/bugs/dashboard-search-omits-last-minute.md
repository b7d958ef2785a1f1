# A search of the dashboard's history omitted its last minute

- **Found by** a trial of the dashboard.
- **Symptom.** From 21:27 to 21:27 did not find an attack at 21:27:38.
- **Cause.** The interval ended at the start of that minute.
- **Fix.** It includes the whole minute.
- **Tests.** "a history search includes its last minute, and shows the policy" in `dashboard.test.js`.
