# A snapshot kept the local copy of an updated rule that had stopped dropping

- **Found by** a review of the code.
- **Symptom.** A server missed the withdrawal of an updated automatic rule, or an update that weakened one, and also the whole suppression. After its snapshot, it went on dropping under the old local ID.
- **Cause.** `apply_unseen_withdrawals` looked only at ended rules whose origin was still automatic.
- **Fix.** From feature level 2, it takes every automatic rule, updated or not, that has ended or no longer stops its flood.
- **Tests.** `snapshot_ends_the_local_copy_of_an_updated_rule_that_has_stopped_dropping`.
