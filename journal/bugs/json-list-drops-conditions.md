# A float or an array in JSON removed its condition

- **Found by** an independent test of the commands and reports.
- **Symptom.** `"src_port": 123.0` gave a rule for all UDP.
- **Cause.** Values other than strings and integers read as absent.
- **Fix.** A number keeps its value, and an array under a match field is refused.
- **Tests.** `no_row_or_condition_is_left_out`, `an_unreadable_row_or_condition_is_refused`.
