# A widened attack took the ID of another that had just ended

- **Found by** an independent tester, with six simultaneous floods on a busy machine. It happened in one of two runs.
- **Symptom.** A rule widened one attack to a prefix, and another attack inside that prefix ended. The ended ID became active again with the prefix as its victim, and a third attack then took the widened one's ID. Two victims lost their records, and one had two.
- **Cause.** One server ended the attack 60 ms after the others. Its report of that attack as ongoing looked like the case of a paused server, which ends an attack and detects it again.
- **Fix.** An attack that the detector had at the same time as the ended one is not its continuation.
- **Test.** `widened_attack_keeps_its_id_while_a_peer_is_late_to_end_a_covered_one`.
