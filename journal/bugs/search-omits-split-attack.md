# A search omitted the attack of a cut-off server

- **Found by** an independent test of the connectors.
- **Symptom.** 56 of 90 searches gave an empty list that claimed to be complete.
- **Cause.** Servers copied records only after their own start.
- **Fix.** They also copy from a member that returns.
- **Tests.** `server_copies_the_attack_that_a_peer_recorded_during_a_split`.
