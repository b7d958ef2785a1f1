# A site imported only 8 vectors of one victim

- **Found by** an independent test of detection.
- **Symptom.** Without the log, a third of a flood from 12 service ports passed at a second site.
- **Cause.** An aggregator took 8 matches for each key from one site.
- **Fix.** It takes 32, and 64 from all sites. Their limit of 8 KiB is unchanged.
- **Cost and limits.** Without the log, further vectors are dropped only where they exceed the threshold.
- **Tests.** `scenarios/twelve-vectors-without-the-log.toml` of the evaluation.
