# SYNs to random ports were only challenged

- **Found by** an independent test with generated workloads.
- **Symptom.** SYNs with the window 64240 got no drop rule.
- **Cause.** The server had sampled too few of the clients' SYNs, so every SYN of a common stack counted as theirs, at any port.
- **Fix.** For a flood on random ports, the victim's other segments show which ports to cut out. The ports of SSH, mail, DNS and the web are cut out too: without that, a quiet SSH server lost its Linux clients.
- **Cost and limits.** The rule drops SYNs with the same length and window at other ports without samples, as it already did at busier sites.
- **Tests.** `every_scenario_file_passes` with `syns-at-random-ports.toml`.
