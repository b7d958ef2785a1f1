# Policy file undoes changes

Found by an independent test of the commands and reports.

- Symptom: An old file undid the first change after a snapshot, a change of a long list, or the observe mode of a site for one prefix.
- Cause: The history lacked the old value, and prefixes were resolved only for sites without an override.
- Fix: The history has the policy of each snapshot, a hash of each long list, and a `gap` entry. After a gap, up to three sites are searched.
- Cost: If all of those have gaps, only the modification time shows that a file is old.
- Tests: `a_saved_policy_file_undoes_neither_the_first_change_nor_one_of_a_long_list`, `a_policy_file_does_not_end_the_observe_mode_of_a_site_for_a_prefix`.
