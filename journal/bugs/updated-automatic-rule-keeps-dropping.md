# Updated automatic rule keeps dropping

Found by an independent test of the operator's procedures.

- Symptom: After `rule update --mode observe` of an automatic rule, and even after its withdrawal, every site went on dropping.
- Cause: The update made the rule the operator's, and only the withdrawal of an automatic rule ended its local copies.
- Fix: At feature level 3, an update to observe mode or `allow` suppresses the former match. A first fix did so for a narrowed rule too, whose flood then passed from its expiry on; its local copies therefore still drop. A confined token may end only the rules inside its prefixes. A rule keeps its evidence while it keeps its match, and the withdrawal of a rule with evidence suppresses it.
- Cost: An update that changes the match discards the evidence, which the history retains. Below level 3 the result must equal that of earlier releases, so it is unchanged.
- Tests: `an_updated_automatic_rule_is_suppressed_once_it_stops_dropping`.
