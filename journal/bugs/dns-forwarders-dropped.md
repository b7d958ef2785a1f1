# New DNS forwarders were dropped

- **Found by** an independent test of the change that caused it.
- **Symptom.** Twelve hosts that kept their ports, with queries up to 40 bytes longer than usual, got rules.
- **Cause.** Any length beyond the usual range gave them `flow_churn`.
- **Fix.** Their queries must be 1.5 times as long as the longest usual ones.
- **Cost and limits.** Shorter queries from such hosts get only an alert.
- **Tests.** `forwarders_that_add_edns_options_get_no_rule`.
