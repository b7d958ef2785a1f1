# A `#` in a cell removed the later conditions

- **Found by** an independent test of the commands and reports.
- **Symptom.** A row with `ticket #42` became a rule for all of a victim's traffic.
- **Cause.** Any `#` ended the line, and missing cells matched anything.
- **Fix.** A cell can contain it, and a row that does not fit its header is refused.
- **Tests.** `no_row_or_condition_is_left_out`, `an_unreadable_row_or_condition_is_refused`.
