# An unquoted `500.000` was saved as 500

- **Found by** an independent test of the commands and reports.
- **Symptom.** A policy file and the API accepted it, although the quoted value is refused.
- **Cause.** The number was a float before it was checked.
- **Fix.** The document's text is checked.
- **Tests.** `an_unquoted_count_with_a_thousands_separator_is_refused`.
