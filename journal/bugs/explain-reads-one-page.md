# `explain` read one page of rules

- **Found by** an independent test of the commands and reports.
- **Symptom.** Behind 1,000 older rules, it missed an allowlist entry and answered `drop`.
- **Cause.** It ignored `next_cursor`.
- **Fix.** It reads every page.
- **Tests.** `explain_finds_a_candidate_rule_beyond_the_first_page`.
