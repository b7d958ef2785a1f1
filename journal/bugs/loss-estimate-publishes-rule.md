# A rule that rested on the estimate of loss was published

- **Symptom.** While another interface of a server lost packets, a reflection at 15% of the threshold got a global rule.
- **Cause.** Loss scales the weight of every sample, also of traffic that avoids the full queue. Only rules below the policy's threshold *by those weights* stayed at their site.
- **Fix.** During loss, a rule is proposed at once only if its flood reaches the threshold without the scaling. Otherwise it waits for a count without loss, like any rule that rests on saturation.
- **Cost and limits.** A real saturating flood that is below the threshold by its samples reaches other sites at least 0.6 s later. The local rule, the overstated rates and false attacks remain: most cards count no loss per queue.
- **Test.** `flood_above_the_threshold_is_dropped_and_published_at_85_percent_loss`.
