# rotation-leaves-retired-signature-on-disk

Found by an independent test of the operator's tools.

- Symptom: After a key rotation with no later write, and with the log down, a server with an empty disk refused its restarted peers' snapshots, and enforced nothing.
- Cause: A tick's signature was kept only in memory, so the disks held that of the retired key.
- Fix: An agent rewrites its stored state when a verified tick has another key than the previous one, or than the stored state.
- Cost: One snapshot write per agent and change of the signing key.
- Test: `only_a_tick_with_another_key_than_the_stored_state_needs_a_write`.
