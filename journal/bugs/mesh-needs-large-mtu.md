# The `mesh` exchange failed below an MTU of 1,280 bytes

- **Found by** a comparison of the manual with the code.
- **Symptom.** P4 is promised from 576 bytes, but no round with attack-sized summaries completed.
- **Cause.** Only a repeated request caused small datagrams, and the mesh repeats nothing.
- **Fix.** A member whose summary is missing in six consecutive rounds gets small datagrams, and answers with them, until the next multiple of 512 rounds. Always sending them was rejected: with random loss, more datagrams lose more summaries.
- **Cost and limits.** On such a path, six rounds in 512 are incomplete. The mesh raises no `small_mtu`, since a crashed member looks the same.
- **Tests.** `mesh_has_a_complete_round_in_every_second_at_any_mtu`.
