# `explain` is wrongly definite for `spare`

Found by an independent test of the commands and reports.

- Symptom: It answered `drop`, although the omitted port or length spares the packet. For a later fragment, it ignored a drop rule's omitted `length` (explain-fragment-is-wrongly-definite).
- Cause: Only `payload_prefix` counted as a field of `spare`, and every rule was taken to cover later fragments as an allowlist entry does.
- Fix: `dst_port` and `length` count too, and only an allowlist entry covers later fragments.
- Tests: `explain_is_undecided_without_the_fields_of_spare_or_of_a_fragment`.
