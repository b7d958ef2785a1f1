# A search by address missed the end of a suppression

- **Found by** a trial of the dashboard, and again by the browser test of its first fix.
- **Symptom.** `history --address` and the dashboard did not list the clearing.
- **Cause.** That event has only the rule's ID.
- **Failed attempt.** The history remembered the match from the suppression's start. A global rule's withdrawal has no such event, and a restart forgot the others.
- **Fix.** The search resolves the ID through the rule's own entries.
- **Cost and limits.** A search by address that meets such an end reads the history of rules once more. It misses the end if all of the rule's entries have been evicted.
- **Test.** "a flood at two sites is one victim, and stays visible after its withdrawal" in `dashboard.test.js`.
