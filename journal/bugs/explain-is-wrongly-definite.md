# Explain is wrongly definite

Found by an independent test of the commands and reports.

- Symptom: `explain` gave a definite verdict that an omitted field changes.
- Cause: It read one page, only for the given address, and ignored the implied protocol.
- Fix: It reads every page, for both addresses, and counts the protocol.
- Cost: More requests.
- Tests: `explain_is_undecided_without_the_protocol_or_the_other_address`, `explain_finds_a_candidate_rule_beyond_the_first_page`.
