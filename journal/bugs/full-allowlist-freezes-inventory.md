# A full allowlist stopped changes of the inventory

- **Found by** an independent test of the log.
- **Symptom.** A new site got no control entries, with no alert.
- **Cause.** The operator's limit applied to the feed `control`.
- **Fix.** At level 3 it does not.
- **Tests.** `the_inventory_is_committed_beside_a_full_allowlist`.
