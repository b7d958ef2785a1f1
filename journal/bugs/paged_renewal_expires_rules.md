# Rules expired during a flood over 2,000 prefixes

- **Found by** an independent test of detection.
- **Symptom.** All rules expired after one TTL.
- **Cause.** Each page of 512 rules was compared with the threshold by itself.
- **Fix.** Servers keep the last rates of the other pages, and add them.
- **Cost and limits.** Those rates are up to one cycle of pages old.
- **Tests.** `rules_are_renewed_by_their_sum_over_all_pages`.
