# old-udp-flood-never-dropped

Found by an independent test on real processes.

- Symptom: A flood with old flows passed.
- Cause: Old flows were spared without a bound.
- Fix: Automatic drop rules spare them only for 1 in 256 of their packets.
- Test: `one_way_flow_is_spared_only_if_it_preceded_the_flood`.
