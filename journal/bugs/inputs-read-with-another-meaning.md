# Five inputs were read with another meaning

Leads of an independent test of the manual, except the last, which a review found. Each command exited with 0, and now refuses the input.

| input | it was read as | test |
| --- | --- | --- |
| `"dry_run": true` beside `"rules"` | A note, so the rules were saved | `a_key_beside_the_rules_is_refused_unless_it_is_a_note` |
| A Unix time for `--since` or `--until` | An age of 57 years | `durations_and_times_parse_as_people_type_them` |
| A registry's row with a start and a size | One host | `a_plain_list_with_a_range_an_option_or_a_firewall_condition_is_refused` |
| ipset's `del` | An entry | `a_list_is_refused_if_it_may_give_an_entry_another_action` |
| `FALSCH` under `enabled` | Yes | The same |
