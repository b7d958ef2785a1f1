# `top` silently omitted the DNS names that an exporter had cut off

- **Found by** an independent test of the change that caused it.
- **Symptom.** A flood of long random names in sFlow sections of 128 bytes had no row, and no warning.
- **Cause.** A question that is cut off counted like a packet that is no DNS message.
- **Fix.** A warning counts the cut-off UDP packets at port 53 that have no question. Their zone is at the end of the name, so no row can stand for them.
- **Tests.** `names_that_an_exporter_cut_off_cause_a_warning`.
