# A flood on random ports was only rate-limited

- **Found by** an independent test with generated workloads.
- **Symptom.** With connection state, all new UDP to a game server got a `rate_limit` instead of a drop rule.
- **Cause.** The players' samples were established, so nothing cut their ports out, and only the state seemed to separate the flood.
- **Fix.** The ports of open sessions are cut out, since new sessions go there.
- **Cost and limits.** None seen.
- **Tests.** `flood_on_random_ports_is_dropped_beside_the_new_sessions_of_a_game`.
