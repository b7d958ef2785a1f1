# A confined token ended a rule outside its prefixes

- **Found by** an independent test of the log.
- **Symptom.** The withdrawal of its own, updated rule also ended the rule for a /24.
- **Cause.** The check of overlapping rules covered only automatic rules, but an updated one ends them too.
- **Fix.** It covers every rule with evidence, and updates that suppress.
- **Tests.** `a_confined_token_ends_no_wider_rule_through_an_updated_automatic_rule`.
