# A flood at a server's start was announced twice

- **Found by** an independent test of the connectors.
- **Symptom.** A second `attack_started` had another ID, and the first ID ended during the flood.
- **Cause.** Of two IDs of nearly the same age, the lower won even against an announced one.
- **Fix.** An announced ID wins.
- **Tests.** `announced_id_wins_against_a_lower_one_of_the_same_age`.
