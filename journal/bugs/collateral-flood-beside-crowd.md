# A rule dropped the short handshakes of a game

- **Found by** an independent test of the detector.
- **Symptom.** A flood of 540 to 750 bytes cost one flow of the players 7% to 10%.
- **Cause.** A tenth of the handshakes have 576 bytes, at 75 packets/s before the crowd, which is about one sample at the site.
- **Fix.** If the flood's payloads are random, a rare message type that was sampled at a greater length is cut out. The miner alone had no such sample in 5 of 40 seeds, so its first match includes the rare longer packets, and the count returns those of the whole site.
- **Cost and limits.** One more rule, and one more round. In virtual time, 40 of 40 seeds meet the limits.
- **Tests.** `rule_for_random_payloads_spares_a_handshake_that_is_sampled_only_at_other_lengths`. `rule_for_random_payloads_spares_a_handshake_that_only_one_server_has_sampled`.
