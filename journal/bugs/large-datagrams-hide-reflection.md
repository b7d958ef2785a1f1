# A second flood let the fragments of a reflection pass

- **Found by** an independent test with generated workloads.
- **Symptom.** With connection state, 8 kB datagrams to UDP port 80 passed, and so did all later fragments of a DNS reflection.
- **Cause.** UDP at a port of a TCP service was `malformed` only in the state `unknown`. While first fragments pass, later ones are no orphans.
- **Fix.** It is `malformed` unless it is `established` or the baseline has it.
- **Cost and limits.** While first fragments without evidence have grown too, all later ones pass: they have no port, so a rule would drop both kinds.
- **Tests.** `every_scenario_file_passes` with `large-datagrams-beside-reflection.toml`.
