# fragmented-tunnel-not-opened

Found by an independent test on real processes.

- Symptom: Fragmented tunnel packets escaped rules and the allowlist.
- Cause: No fragment was opened.
- Fix: First fragments are opened, and later ones follow their verdict. Passing all later ones was tried first, and still delivered no allowlisted packet, probably because orphans filled the reassembly memory.
- Test: `fragments_of_a_tunnel_packet_share_the_verdict_of_its_inner_header`.

The same cause was reported as fragmented-tunnel-drops-allowlisted.
