# Ditto marks hide a row, and a header overrides --field

Two leads of an independent test of the commands.

- Symptom: With a lone `"` in two rows of a table, the rows from the first mark to the second were left out. `--field dst_addr` had no effect under the header `src_addr`.
- Cause: The marks form a valid quoted cell. A table of match fields ignored the option.
- Fix: Both are refused. A quoted cell counts as ditto marks if it starts and ends with a separator, and holds a line break and an address.
- Tests: `ditto_marks_hide_no_row`, `a_field_option_that_contradicts_the_header_is_refused`.
