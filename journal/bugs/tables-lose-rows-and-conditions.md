# Tables lose rows and conditions

Found by an independent test of the commands and reports.

- Symptom: A row that began with `;`, a `#` or another delimiter in a note, a section row, a cell of several lines, or a float or array in JSON changed the saved rules without an error. An error page with one address replaced a feed.
- Cause: Each line was split at every delimiter and comment marker, and JSON values other than strings and integers read as absent.
- Fix: A table has one delimiter, and `csv-core` splits its rows. What cannot be read is refused. The first version read the second line of a quoted cell as a row if the row began with `;`, which the seeded test found.
- Cost: A commented-out row whose address is not in the first column is refused as ambiguous.
- Tests: `no_row_or_condition_is_left_out`, `an_unreadable_row_or_condition_is_refused`, `random_rules_read_back_from_each_format`.
