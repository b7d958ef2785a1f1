# Export refused after an upgrade

Found by an independent test of the fixes.

- Symptom: An export with a feed could not be imported before `upgrade finish`, and one with an IPv4-mapped rule not at all. Release 0.2.0 imported both.
- Cause: Adding to a feed is an operation of feature level 3. The new refusal of mapped addresses also applied to rules that 0.2.0 had saved.
- Fix: Below level 3 the command replaces a feed, if a dry run shows that this only adds rules. It checks the room for all rules together and saves allowlists first; a further test found that a first version did neither. An export keeps its mapped rules.
- Limit: Level 2 has no conditional write of a feed. So there the feeds are saved one at a time, a feed with other rules is refused, and a refresh between the dry run and the write is undone, which fails the command.
- Tests: `an_export_restores_a_feed_at_level_2_unless_that_would_withdraw_a_rule`, `only_an_export_can_have_a_mapped_address`.
