# The copy of a merged rule survived a withdrawal

A site held a wide rule, and had a copy of the narrow one that the log had merged into it. The wide rule was withdrawn while the site, or one server of it, was cut off.
The suppression ended, another site proposed the wide match again, and the site caught up from a snapshot.

The copy then stayed for as long as the new rule was held. Repair also restored it at servers that had applied the withdrawal.
It happened in 7 of 400 simulations with random faults around the merge and the withdrawal, and on real processes. A catch-up by batches was correct.

**Cause.** Retention, repair and the snapshot each accepted any automatic rule that covered the copy.

**Fix.** A copy's reason names its successor, and all three require that rule. A merge of the successor replaces the copy with one that names the next.
A copy whose own flood the site reports ends like any local rule, so that P4 holds. No copy survived in 800 seeds of the same simulation.

Tests: `copy_ends_if_a_snapshot_replaces_the_withdrawn_successor_with_a_new_rule`, `copy_remains_if_its_successor_is_merged_too`.
