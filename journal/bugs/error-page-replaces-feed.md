# An error page replaced a feed

- **Found by** an independent test of the commands and reports.
- **Symptom.** `Rate limit exceeded for ADDRESS` withdrew 100 rules, and dropped that address.
- **Cause.** Any line with one address was an entry.
- **Fix.** A lone address inside a message is refused.
- **Tests.** `an_unreadable_row_or_condition_is_refused`.
