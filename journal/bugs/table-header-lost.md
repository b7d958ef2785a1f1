# A section row replaced the header

- **Found by** an independent test of the commands and reports.
- **Symptom.** `dst_addr` with conditions became a bare `src_addr`.
- **Cause.** The last row of words was the header, and a `#` cut it.
- **Fix.** A header with match fields is never replaced.
- **Tests.** `no_row_or_condition_is_left_out`, `an_unreadable_row_or_condition_is_refused`.
