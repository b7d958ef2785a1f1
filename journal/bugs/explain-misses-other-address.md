# `explain` ignored rules for the omitted address

- **Found by** an independent test of the commands and reports.
- **Symptom.** It answered `pass`, although `src_addr` changed the verdict.
- **Cause.** It read only the rules for the given address.
- **Fix.** It reads those for both.
- **Cost and limits.** More requests.
- **Tests.** `explain_is_undecided_without_the_protocol_or_the_other_address`.
