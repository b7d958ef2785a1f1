# Each half of a fragmented flood waited for the other

- **Found by** an independent test of the detector.
- **Symptom.** 3 Mpps of 9 kB datagrams got no rule.
- **Cause.** The first fragments were a flood below the threshold. While they passed, the later ones were no orphans, and lent no rate.
- **Fix.** Later fragments that have grown count toward the threshold of a flood of first fragments at their victim.
- **Cost and limits.** None seen.
- **Tests.** `fragments_of_large_datagrams_count_toward_one_threshold`.
