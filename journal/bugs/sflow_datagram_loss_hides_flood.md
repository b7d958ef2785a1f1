# Lost sFlow datagrams hid a flood

- **Found by** an independent test of a site.
- **Symptom.** With 70% of datagrams lost, a flood of 1.3 times the threshold got no rule.
- **Cause.** Only the losses that an exporter reports were corrected.
- **Fix.** Gaps in the datagram sequence raise the weights, if the sample sequence confirms them. Sample gaps alone were rejected, because samples that are not IP leave them too.
- **Cost and limits.** A gap counts as 8 datagrams at most, so one outage inflates rates by up to 12.5% (computed), and a loss of over 89% is corrected only in part.
- **Tests.** `received_samples_stand_for_those_of_lost_datagrams`, `sequence_gap_without_lost_samples_keeps_the_sampling_rate`.
