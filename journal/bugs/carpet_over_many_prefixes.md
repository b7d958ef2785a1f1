# Carpet bombing over 3,000 protected prefixes took 10 s

- **Found by** an independent test of detection.
- **Symptom.** 85% was dropped in the fourth second.
- **Cause.** A candidate lists 1,024 destinations, so it had only the sampled ones.
- **Fix.** An evenly spread flood over up to 8,000 prefixes gets a candidate with shorter prefixes. Rules cover only their protected parts.
- **Cost and limits.** The count includes the unprotected addresses between the prefixes.
- **Tests.** `flood_over_thousands_of_prefixes_is_dropped`.
