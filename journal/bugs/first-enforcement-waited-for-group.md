# A starting agent's first enforcement could wait for a group commit

**Trigger.** The batch with which an agent reached its read barrier or its mark had only renewals and expiries.

**Effect.** The snapshot that starts enforcement counted as a part of that routine batch, and could wait up to 600 ms. It was found by reading, and not timed on processes.

**Cause.** `has_only_routine_outputs` accepted every event with a revision, and a full snapshot has one.

**Fix.** It accepts only `BatchKind::Incremental`.

**Test.** `first_enforcement_does_not_wait_for_the_group_of_the_batch_that_allows_it`, in `flooddrop-node`.
