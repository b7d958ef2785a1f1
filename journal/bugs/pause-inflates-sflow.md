# A paused agent took its backlog for a flood

- **Found by** an independent test of the connectors (also as pause-inflates-kernel-samples and paused_agent_inflates_rate).
- **Symptom.** Traffic at 25% of the threshold got a global rule after a pause of 3 s.
- **Cause.** A sample has the time at which it is read.
- **Fix.** After a gap of over 1 s between reads, the detector gets no samples for 100 ms. The totals still count them. The next batch of an exporter keeps its earlier interval.
- **Cost and limits.** Detection resumes 100 ms later.
- **Tests.** `only_the_reads_just_after_a_pause_are_discarded`, `samples_from_a_pause_of_the_agent_cause_no_rule`, `batch_that_follows_a_pause_of_the_collector_keeps_its_exporters_interval`.
