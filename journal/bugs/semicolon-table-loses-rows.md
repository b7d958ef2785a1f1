# A table with semicolons lost rows

- **Found by** an independent test of the commands and reports.
- **Symptom.** Rows with an empty first cell were left out, with exit status 0.
- **Cause.** Every line that began with `;` was a comment.
- **Fix.** A table has one delimiter, and such a line is a row if that is `;`.
- **Cost and limits.** A commented-out row whose address is not in the first column is refused as ambiguous.
- **Tests.** `no_row_or_condition_is_left_out`, `an_unreadable_row_or_condition_is_refused`.
