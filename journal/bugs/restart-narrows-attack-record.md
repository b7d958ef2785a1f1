# A restart narrowed an attack's victim

- **Found by** an independent check of recorded requests.
- **Symptom.** After restarts in turn, a search no longer found the attack on a /24 by its other addresses.
- **Cause.** A resumed record was replaced with the new measurement.
- **Fix.** The record keeps its wider victim.
- **Tests.** `restart_neither_narrows_nor_splits_an_attack_that_moves_in_its_prefix`.
