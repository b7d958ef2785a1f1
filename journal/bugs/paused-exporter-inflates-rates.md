# A paused exporter's backlog was taken for a flood

- **Found by** an independent test of the connectors.
- **Symptom.** Pausing pmacctd for 4 s gave a rule for traffic at 25% of the threshold.
- **Cause.** The backlog was released within 1 s, beside the new samples.
- **Fix.** If an exporter of 16 or more samples a second has been silent for 1.5 s, its next 250 ms count only in the totals.
- **Cost and limits.** Detection resumes 250 ms later, or one batch later. A shorter pause still doubles the rate for as long as it lasted, since it looks like a batch.
- **Tests.** `backlog_of_a_paused_exporter_does_not_raise_its_rate`.
