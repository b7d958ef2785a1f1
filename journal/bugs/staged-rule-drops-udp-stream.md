# staged-rule-drops-udp-stream

Found by an independent test on real processes.

- Symptom: A stream under a staged rule was not spared.
- Cause: Only unmatched packets were recorded.
- Fix: Passing packets are recorded, unless the flow would escape its rule.
- Test: `one_way_flow_is_recorded_under_every_rule_that_passes_it`.
