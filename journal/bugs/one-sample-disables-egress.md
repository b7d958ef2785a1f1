# Egress samples were misjudged

- **Found by** an independent test of the connectors (also as sub-agent-double-count).
- **Symptom.** One multicast sample hid all inbound traffic for good, and a switch with a sub-agent for each line card counted packets twice.
- **Cause.** A sample with no clear direction counted as ingress. That state never expired, and was kept for each sub-agent.
- **Fix.** Such a sample has an unknown direction. The state is kept for each device, for 2 s.
- **Cost and limits.** Traffic of under one sample in 2 s can count twice.
- **Tests.** `ingress_sample_of_any_sub_agent_makes_egress_redundant_until_it_expires`.
