# A flood of long SYNs was dropped late

- **Found by** an independent test with generated workloads.
- **Symptom.** SYNs of about 900 bytes were only challenged for up to 8 s, or throughout.
- **Cause.** Without a reference, their length was no evidence.
- **Fix.** A vector of SYNs with more than the default 536 bytes of data gets 11 points of `generated_fields`, unless the site's usual SYNs are as long.
- **Cost and limits.** The first attempt made each such SYN `malformed`, and dropped a generated service with mixed lengths at a first start.
- **Tests.** `long_syns_are_dropped_at_a_site_without_sampled_syns`.
