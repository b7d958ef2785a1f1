# A snapshot left the local copy of a withdrawn rule

- **Found by** an independent test of the log.
- **Symptom.** A site that was cut off for longer than the suppression went on dropping.
- **Cause.** A snapshot shows only live suppressions.
- **Fix.** The node compares the snapshot with its previous state, and ends the local rules that overlap an automatic rule that has ended. Keeping past withdrawals in the log was not tried.
- **Cost and limits.** An idle local rule ends early if its global copy merely expired. A rule whose flood still runs is kept if the global rule can have expired. A global rule that began and ended while the site was cut off stays unknown to it.
- **Tests.** `snapshot_ends_the_local_copy_of_a_rule_whose_suppression_has_ended`.
