# A comma in a cell shifted the columns

- **Found by** an independent test of the commands and reports.
- **Symptom.** A tab-separated row lost its port, or `src_port` became `dst_port`.
- **Cause.** Each line was split at all four delimiters.
- **Fix.** A table has one delimiter, and `csv-core` splits its rows.
- **Tests.** `no_row_or_condition_is_left_out`, `an_unreadable_row_or_condition_is_refused`.
