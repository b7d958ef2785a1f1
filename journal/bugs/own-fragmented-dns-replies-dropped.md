# A host's own fragmented DNS replies were dropped

- **Found by** an independent test of the kernel filter.
- **Symptom.** A host that began to resolve names above the threshold got a rule for all later UDP fragments.
- **Cause.** `orphan_fragments` knew only the servers of the baseline.
- **Fix.** Servers whose first fragments are `established` now count too, if those are at least a sixth of the later ones.
- **Cost and limits.** Without connection state, a new resolver's fragments still look like reflection.
- **Tests.** `later_fragments_of_requested_replies_get_no_rule`.
