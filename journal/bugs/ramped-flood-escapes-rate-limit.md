# A flood that began slowly passed its automatic rate limit

- **Found by** an independent test of the kernel filter.
- **Symptom.** After 8 s at a low rate, all of a flood at four times the threshold passed.
- **Cause.** Only automatic drop rules had a budget for old one-way flows.
- **Fix.** Every automatic rule has it.
- **Cost and limits.** Beyond that budget, an old one-way flow at the attacked port shares the limit with the flood.
- **Tests.** `one_way_flow_is_spared_only_if_it_preceded_the_flood`, which had required the unlimited exemption.
