# The withdrawal of an attack left rules in force

- **Found by** an independent test of detection.
- **Symptom.** Of 40 rules, 16 stayed, with exit status 0.
- **Cause.** Rules were selected by the attack's `matches`, which has at most 16.
- **Fix.** With a full list, every automatic rule inside the victim ends.
- **Tests.** `the_withdrawal_of_an_attack_ends_more_rules_than_the_attack_lists`.
