# Sets and names were misread in searches and inputs

| trigger | effect | fix | test |
| --- | --- | --- | --- |
| `rule list --address` or `explain` for a source, with a rule that uses a set | The rule that dropped the source was missing, and `explain` named rules whose set lacked it | Searches of live rules look the address up. The history does not, since it has no addresses of sets | `searches_and_explanations_look_an_address_up_in_the_sets` |
| A comment or title before a JSON list | It was read as a table, and one of its addresses replaced the set | A table with a line of JSON is refused | `json_after_other_lines_is_not_read_as_a_table` |
| A URL or `NAME:53` in `dns_name` | The rule was saved and never matched | Refused. Other colons stay valid, since `top` prints them | `url_is_not_taken_for_a_name` |
