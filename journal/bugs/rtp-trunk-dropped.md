# Calls through a few gateways were dropped

- **Found by** an independent test with generated workloads (also as steady-rtp-trunk-dropped-at-start).
- **Symptom.** RTP from 12 gateways got rules that named them, as a surge and at a first start.
- **Cause.** Each call has its own port and is seldom sampled twice, which gave `flow_churn`.
- **Fix.** RTP with varying sequence numbers does not.
- **Cost and limits.** Without connection state, a few hosts that generate valid RTP get only an alert, except [at a reserved port](rtp-few-hosts.md).
- **Tests.** `calls_through_a_few_gateways_get_no_rule`.
