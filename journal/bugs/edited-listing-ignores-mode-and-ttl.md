# An edited listing lost its `ttl_s` and mode

- **Found by** an independent test of the operator's procedures.
- **Symptom.** An entry with `id`, `ttl_s` and `"mode": "observe"` dropped, with no expiry.
- **Cause.** An entry with `id` was read as a listed rule, which ignores unknown keys.
- **Fix.** `ttl_s` beside `id` is refused, and so is `mode` in an entry that is not from a listing.
- **Tests.** `a_listed_rule_with_a_key_that_the_import_would_ignore_is_refused`.
