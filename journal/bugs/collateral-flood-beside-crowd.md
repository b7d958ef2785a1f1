# A rule dropped the short handshakes of a game

- **Found by** an independent test of the detector.
- **Symptom.** A flood of 540 to 750 bytes cost one flow of the players 7% to 10%.
- **Cause.** A tenth of the handshakes have 576 bytes, at 75 packets/s before the crowd, which is about one sample at the site.
- **Fix.** If the flood's payloads are random, a rare message type that was sampled at a greater length is cut out.
- **Cost and limits.** One more rule. In virtual time, 25 of 30 seeds meet the limits. The miner has about two samples of that handshake, and sometimes none; the flow is far below the 2,000 packets/s that sampling protects.
- **Tests.** `rule_for_random_payloads_spares_a_handshake_that_is_sampled_only_at_other_lengths`.
