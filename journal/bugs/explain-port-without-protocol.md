# `explain` ignored the protocol that a port implies

- **Found by** an independent test of the commands and reports.
- **Symptom.** It answered `pass` for the terms of a drop rule.
- **Cause.** The omitted protocol discarded the port.
- **Fix.** The protocol counts as a field of every rule with a transport condition.
- **Tests.** `explain_is_undecided_without_the_protocol_or_the_other_address`.
