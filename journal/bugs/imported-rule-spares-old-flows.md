# An imported automatic rule spared old flows without saying so

- **Found by** a review of the kernel filter.
- **Symptom.** A rule with `connection` that is exported and imported passes every UDP flow that is older than 3 s, and not only a budget of them.
- **Cause.** An imported rule is the operator's, and [such a rule spares those flows](operator-rule-drops-one-way-stream.md).
- **Fix.** The import says so, as `rule add` does. The filter is unchanged, and automatic rules still apply to the spared flows.
- **Test.** `a_rule_that_spares_one_way_flows_says_so`.
