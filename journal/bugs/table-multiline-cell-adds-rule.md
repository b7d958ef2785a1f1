# An address in a cell's second line became a rule

- **Found by** an independent test of the commands and reports.
- **Symptom.** A comment's gateway was dropped.
- **Cause.** Lines were split before quotes were read.
- **Fix.** A quoted cell may span lines. The first version still split it if the row began with `;`, which the seeded test found.
- **Tests.** `no_row_or_condition_is_left_out`, `an_unreadable_row_or_condition_is_refused`, `random_rules_read_back_from_each_format`.
