# The rule for a quiet port dropped its one client

- **Found by** an independent test of the detector.
- **Symptom.** In 0.2.0 the flood passed. Once it was split by packet kind, its rules named only the port and flags, and dropped a client of 10 packets/s.
- **Cause.** No sample showed the client, so no field had a reason to narrow. One matching sample was also tolerated unseen, even if it was the victim's whole baseline.
- **Fix.** A rule that would match a whole service keeps the flood's initial TTL. At a victim with under 125 samples, one match goes back to mining.
- **Cost and limits.** An unsampled client with the flood's initial TTL is still dropped. The flood's segments take about 350 ms in virtual time, because their evidence needs 800 headers.
- **Tests.** `rule_for_a_quiet_port_spares_other_initial_ttls`.
