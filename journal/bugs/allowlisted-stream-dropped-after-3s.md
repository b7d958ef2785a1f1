# An allowlisted UDP stream was dropped after 3 s

- **Found by** an independent test of the kernel filter.
- **Symptom.** An entry with `connection=new` stopped covering a one-way stream once it was 3.2 s old.
- **Cause.** The fix of operator-rule-drops-one-way-stream spares old flows from every row that excludes `established`, allowlist entries included.
- **Fix.** The search ends at an allowlist entry, before any flow is spared.
- **Tests.** `one_way_flow_is_spared_only_if_it_preceded_the_flood`.
