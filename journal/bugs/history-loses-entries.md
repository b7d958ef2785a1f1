# History loses entries

Found by an independent test of the commands and reports.

- Symptom: A large import or a full disk lost entries without a mark, and `live_rules` had the latest version of a rule.
- Cause: The event buffer evicted what the history had not taken, and failures were only counted.
- Fix: Evicted events wait for the history, a loss writes a `snapshot` entry, and a search restores earlier versions.
- Cost: Up to 2,000,000 further compressed events stay in memory while the disk stalls.
- Tests: `oversized_batch_is_retained_until_the_next`, `history_of_an_interval_has_the_version_that_a_rule_had_then`. The mark has none.
