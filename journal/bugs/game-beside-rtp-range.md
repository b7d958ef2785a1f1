# A new game was dropped beside a range of RTP ports

- **Found by** an independent test with generated workloads.
- **Symptom.** Without connection state, a game on ports 30000 to 32767 got a rule at an address with RTP on 10000 to 20000.
- **Cause.** Shared headers of both got one range of ports, so the game's payloads were `malformed` RTP.
- **Fix.** A vector on a wide range has no reference if the baseline has nothing at the middle three quarters of its ports.
- **Cost and limits.** A flood beside such a range is judged as one at unused ports.
- **Tests.** `every_scenario_file_passes` with `game-beside-rtp-range.toml`.
