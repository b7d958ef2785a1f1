# A list covered a protected prefix without a confirmation

- **Found by** an independent test of the commands and reports.
- **Symptom.** Two rules with complementary lengths matched all of its packets.
- **Cause.** Only rules without conditions were united.
- **Fix.** Sample packets are checked against the whole list.
- **Tests.** `complementary_conditions_cover_a_prefix`.
