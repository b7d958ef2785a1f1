# A stalled disk blocked the withdrawal of an attack

- **Found by** an independent test of the connectors.
- **Symptom.** `GET /v1/attacks/ID` gave no reply, and `rule withdraw ATTACK_ID` failed after 30 s.
- **Cause.** The history was searched before the table in memory.
- **Fix.** The table answers first.
- **Tests.** `ongoing_attack_is_found_by_its_id_with_a_stalled_history`.
