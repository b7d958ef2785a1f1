# `run` passed a frozen fleet

- **Found by** an independent test of robustness.
- **Symptom.** PASS and 100% dropped, although no packet was classified for 18 s.
- **Cause.** An agent's last rules counted until the end of the run.
- **Fix.** An agent that records no counters for 5 s without a fault is a `node_exit` violation.
- **Cost and limits.** None measured.
- **Tests.** `agent_that_stops_recording_fails_a_run_of_processes`.
