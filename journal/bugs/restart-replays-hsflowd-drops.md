# An exporter's drops were misread

- **Found by** an independent test of the connectors (also as even-drops-hide-flood).
- **Symptom.** A restart counted hsflowd's lifetime total as new traffic, and an even, real loss was ignored.
- **Cause.** The reference for a repeated total began at 0, and the test for such a total ignored the pool.
- **Fix.** The first increment is the reference, and a loss that the pool confirms counts. The existing test of a repeated total now begins with no drops, since it asserted the first error.
- **Cost and limits.** None measured.
- **Tests.** `total_from_before_the_first_sample_adds_no_drops`, `even_loss_that_a_measured_pool_confirms_is_no_repeated_total`.
