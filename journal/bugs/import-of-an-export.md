# Import of an export

Found by an independent test of the commands and reports.

- Symptom: A filtered export withdrew the rest of its feeds. A refusal or a closed standard output left a part saved. Broad rules did not read back, and a large import could not resume.
- Cause: Each feed was replaced and printed before the rest was checked.
- Fix: The log adds an export's rules to their feeds, in the one operation that imports the others. Several parts have a dry run first, and output follows the last write. A first fix read each feed and wrote it back, which could undo a refresh.
- Cost: An export with feeds needs feature level 3.
- Tests: `the_import_of_an_export_withdraws_no_rule_of_its_feeds`, `a_refused_import_of_an_export_restores_none_of_its_feeds`, `an_export_of_a_broad_rule_reads_back`, `a_closed_standard_output_neither_stops_an_import_nor_hides_a_failure`. Resumption has none.
