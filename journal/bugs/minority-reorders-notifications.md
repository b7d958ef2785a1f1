# A delayed end was overtaken

- **Found by** an independent test of the commands and reports.
- **Symptom.** The victim's next attack was announced before the end of the previous one.
- **Cause.** A minority's delay of `attack_ended` ignored later attacks.
- **Fix.** The victim's next attack releases the end.
- **Tests.** `end_at_a_minority_precedes_the_next_attack_on_its_victim`.
