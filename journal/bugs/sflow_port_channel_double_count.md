# A port channel's packets counted twice

- **Found by** an independent test of a site.
- **Symptom.** 450 kpps was reported as 911 kpps, and got a rule.
- **Cause.** The input interface of an egress sample was looked up only among data sources, which were its member ports.
- **Fix.** The input interfaces of ingress samples are recorded too.
- **Cost and limits.** An egress sample of a member port whose *output* is a port channel cannot be told from an ingress sample.
- **Tests.** `egress_sample_is_redundant_if_a_member_of_its_port_channel_samples_on_ingress`.
