# Texts of the dashboard said more or less than the data

- **Found by** a trial of the dashboard.
- **Symptom.** The dialog of a withdrawal did not say that overlapping rules end too. A rate-limited flood had no "Not stopped", an ended attack kept its amber badge, and a policy change read only "the policy was replaced".
- **Cause.** The texts covered only the common case.
- **Fix.** Each names the other cases, and the history prints the policy.
- **Tests.** `dashboard.test.js` checks each, the headline with mocked replies.
