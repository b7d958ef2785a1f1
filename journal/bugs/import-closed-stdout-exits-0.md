# A closed standard output ended an import with success

- **Found by** an independent test of the commands and reports.
- **Symptom.** `rule import | head -1` saved 2 of 4 rules.
- **Cause.** The command printed between writes, and a broken pipe counts as success.
- **Fix.** Output follows the last write, and hides no failure.
- **Tests.** `a_closed_standard_output_neither_stops_an_import_nor_hides_a_failure`.
