# A withdrawn rule's local copy survived a snapshot of a later epoch

- **Found by** an independent check of a record of requests.
- **Symptom.** A cut-off site kept dropping by a withdrawn rule after all replicas had rebooted.
- **Cause.** The fix of withdrawn-local-copy-survives-snapshot compared revisions only within one epoch.
- **Fix.** It applies to every later position of the same log.
- **Cost and limits.** None measured.
- **Tests.** `snapshot_of_a_later_epoch_ends_the_local_copy_of_a_withdrawn_rule`.
