# override-all-ignored-by-old-filter

Found by an independent test of the kernel filter on real processes.

- Symptom: After a restart with an empty disk and no log, `override set all` was acknowledged, but the kernel dropped for 30 s more.
- Cause: The new process had no rules, so the override changed nothing, and the previous process's program ran until its lease ended.
- Fix: In that state the override replaces the inherited program with an empty one, before the reply.
- Test: `override_all_ends_the_rules_of_the_previous_process`.
