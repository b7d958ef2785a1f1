# One incomplete round at start-up lowered the normal rate

- **Found by** a repeated run of site-restart-reports-false-attack.
- **Symptom.** An attack stayed open with an excess of two fifths of the usual traffic of five servers.
- **Cause.** Inferred from that share, and reproduced in a unit test: from 2 to 3.5 s after a first start, a lower rate replaces the average, as if a flood had got its rule. A round that lacked two servers did that too.
- **Fix.** Such a round does not lower the rate during start-up.
- **Cost and limits.** None seen.
- **Tests.** `round_that_lacks_servers_at_start_up_keeps_the_rate`.
