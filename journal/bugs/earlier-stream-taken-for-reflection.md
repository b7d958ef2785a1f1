# The guard took an earlier stream for a reflection

- **Found by** an independent tester, who compared the guard with that of 0.3.0.
- **Symptom.** Two hosts sent 3,000 pps for 20 s from UDP port 10001 (RTP) or 389, and again 12 minutes later. Just before that, another site made a rule for a reflection from that port. 0.3.0 held and narrowed it. The new guard enforced it, and dropped all of the second burst in 10 of 10 seeds.
- **Cause.** [The exemption for earlier floods](earlier-flood-holds-rule.md) looked only at the source port.
- **Fix.** It also needs 90 distinct sources per 100 examples. NTP is exempt from that, since no client requests its reflected replies in volume.
- **Rejected.** A minimum rate: only a remainder of an earlier flood may be in the baseline.
- **Limits.** In 3 of 10 seeds, as with 0.3.0, the stream is still dropped whole for a second or more. So was it in the one real run with the fix, from 5 s after it returned. The cause is not traced (`known_bug_recurring_stream_from_an_amplifier_port_passes`). A burst of about 6 samples from dozens of hosts still counts as a flood.
- **Test.** `earlier_burst_from_an_amplifier_port_holds_a_rule_if_its_sources_repeat`.
