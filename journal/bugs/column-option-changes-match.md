# `--column` changes the match

Found by an independent test of the operator's procedures.

- Symptom: `--column dst_addr` saved source rules, or left out the table's conditions, so a rule dropped all of a victim's traffic.
- Cause: A selected column was read as a bare list of addresses.
- Fix: The column's name gives the field, and `dst_addr` beside a condition's column is refused. `--column src_addr` still takes only the sources, as from a flow log.
- Tests: `a_selected_destination_column_keeps_its_field_and_its_conditions`.
