# An import in parts could not resume

- **Found by** an independent test of the commands and reports.
- **Symptom.** The repeat failed for lack of room under `rule_limit`.
- **Cause.** It counted the saved parts again, and the key was printed only in an error.
- **Fix.** A repeat skips them in that count, and the key is printed first.
- **Tests.** `a_repeated_import_of_several_parts_needs_no_room_for_the_saved_ones`.
