# A new game was dropped because another address had RTP on its ports

- **Found by** an independent test with generated workloads.
- **Symptom.** Established packets to ports 14000 to 16000 got a rule.
- **Cause.** A range of ports was known from any address, so the game was compared with RTP and was `malformed`.
- **Fix.** Only the baseline of the vector's own destinations makes a range one service.
- **Cost and limits.** At an address without history, each port of a short range is judged alone.
- **Tests.** `new_game_is_not_compared_with_the_port_range_of_another_address`.
