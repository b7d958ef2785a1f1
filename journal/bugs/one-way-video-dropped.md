# One-way video was dropped for having no session

- **Found by** an independent test with generated workloads.
- **Symptom.** MPEG-TS to ports 5000 to 5999, which nothing answers, got a rule.
- **Cause.** Established QUIC replies to those ports of another address were taken for its service's sessions.
- **Fix.** For scattered ports, `no_session` compares only with requests to the same destinations.
- **Cost and limits.** None seen.
- **Tests.** `replies_to_another_address_are_not_the_sessions_of_one_way_video`.
