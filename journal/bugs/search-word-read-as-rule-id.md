# A search took `L7` for a rule's ID

- **Found by** an independent test of the commands and reports.
- **Symptom.** It found no rule with that reason.
- **Cause.** `l` and any hexadecimal digits were a local ID.
- **Fix.** A word is an ID only in its full form.
- **Tests.** `a_word_that_resembles_an_id_or_a_field_is_text`.
