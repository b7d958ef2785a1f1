# install-overwrites-renewed-keys

Found by an independent test of enrollment.

- Symptom: After a rotation, `./install` on an agent of the inventory cut it off from the log until it got new files.
- Cause: A rotation copies files only to the replicas, so the agent's directory still had the retired keys. The script installed them, and the leader refuses a key that its host has replaced.
- Fix: The script keeps installed keys of a later rotation step.
- Test: `install_keeps_the_keys_of_a_later_rotation_step`.
