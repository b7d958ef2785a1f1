# Two exporters with one configuration inflated rates

- **Found by** an independent test of the connectors.
- **Symptom.** With one pmacctd for each interface, a flood at 40% of the threshold read up to three times as high, and got a rule.
- **Cause.** Both had the same agent address and sub-agent ID, so their batches and sequence numbers were mixed.
- **Fix.** The source port is part of the key. A stream that continues its sequence from a new port keeps its state.
- **Tests.** `processes_with_one_sub_agent_id_are_paced_separately`, `exporter_that_changes_its_source_port_is_not_delayed`.
