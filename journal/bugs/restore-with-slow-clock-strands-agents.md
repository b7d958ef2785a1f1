# A restore with a slow clock stranded every agent

- **Found by** an independent test of the operator's procedures.
- **Symptom.** None raised `log_diverged` or connected again.
- **Cause.** The epoch came from the wall clock, and was below the agents'.
- **Fix.** It also exceeds the epochs that agents report.
- **Cost and limits.** It needs an agent that answers.
- **Tests.** `restored_epoch_exceeds_that_of_the_agents_whatever_the_clock_reads`.
