# A flood at a server's start was announced twice

- **Found by** an independent test of the connectors.
- **Symptom.** A second `attack_started` had another ID, and one ID ended during the flood.
- **Cause.** Servers that first see a flood in different rounds have different IDs, and the oldest or lowest won even after another had been recorded or announced.
- **Failed attempt.** An announced ID won. The case still failed on a loaded machine, and in 3 of 3 runs with random pauses of up to 0.1, 0.6 and 1.2 s at every server. Their traces showed a server that had recorded its own ID, given it up, and then announced that ID's start and end.
- **Fix.** An ID is provisional until its server records it or gives it to a peer, and loses against any other that is at most 7 s younger. A coordinator that has not yet detected the flood relays the first ID that it accepted. An ID that is being sent counts as announced. One that is given up before any attempt is never announced.
- **Cost.** A sync request has one more byte for each attack, which 0.2.0 ignores. The recorded start is that of the winning ID, so it can be later than the first detection.
- **Limit.** Two servers that each take themselves for the coordinator can still record two IDs, as the parts of a split site do.
- **Tests.** `overlapping_syncs_record_one_id` and the others in `attacks/table/tests/delays.rs`; `announced_id_wins_against_a_lower_one_of_the_same_age`.
