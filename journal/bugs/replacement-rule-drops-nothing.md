# Replacement rule drops nothing

Found by an independent test of the kernel filter and the commands.

- Symptom: An operator withdrew an automatic rule and added one with the same match. The dry run counted the whole flood, and the rule dropped none of it.
- Cause: An operator's rule that spares established connections also spares UDP flows that have passed for 3 s, so that it drops no one-way stream. Samples do not show a flow's age.
- Fix: For such a rule the dry run says "at most". It, `rule add`, `rule update` and `explain` name the exception and how to avoid it. The filter is unchanged: dropping those flows is the bug `operator-rule-drops-one-way-stream`.
- Test: `a_rule_that_spares_one_way_flows_says_so`.
