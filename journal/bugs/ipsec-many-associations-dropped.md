# New IPsec gateways were dropped

- **Found by** an independent test of the detector's new signals.
- **Symptom.** Four gateways with 20,000 security associations got a rule beside four known tunnels.
- **Cause.** A few security parameter indexes were taken for a payload format, and many for random payloads.
- **Fix.** ESP and port 4500 are exempt from that test.
- **Cost and limits.** A few hosts that send random ESP need other evidence.
- **Tests.** `new_ipsec_gateways_with_many_associations_get_no_rule`.
