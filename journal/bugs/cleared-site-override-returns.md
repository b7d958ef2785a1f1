# A cleared override returned after 256 others

- **Found by** an independent check of recorded requests.
- **Symptom.** A server that had been down brought back `all` on the whole site.
- **Cause.** The oldest cleared register was evicted.
- **Fix.** Clears of `all` and `trust-disk` are evicted last.
- **Cost and limits.** The override of one rule can still return in this way.
- **Tests.** None yet.
