# challenge-blocks-nat-clients

Found by an independent test on real processes.

- Symptom: Clients behind a NAT never passed a challenge.
- Cause: The hashes had the source port.
- Fix: They omit it.
- Test: `repeated_syn_passes_with_another_source_port`.
