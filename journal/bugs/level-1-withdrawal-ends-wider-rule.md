# At feature level 1, a withdrawal lets other floods under a wider rule pass (open)

- **Found by** the promise check of the upgrade from 0.1.0.
- **Symptom.** A 0.1.0 agent met a full log and published a /17. The withdrawal of one victim's rule ended that too, and another site passed its flood until it had derived a rule, 84 to 174 ms later.
- **Cause.** Level 1 cannot split a global rule, and the site had no rule but the wider one.
- **Fix.** None. Every level 1 operation that ends the wider rule together with its local copies suppresses its whole match, and replicas must replay that unchanged. The 0.1.0 agent of that site had the same gap, and released code cannot be changed. Level 2 splits the rule without a gap. P4 says that a withdrawal starts the 3 s again, but the check applied that only to the named victim. It now applies it to the other floods of a withdrawn rule, at level 1 only.
- **Cost and limits.** The gap remains until `upgrade finish`.
- **Tests.** `promises_hold_during_an_upgrade` bounds the gap at 3 s. `known_bug_withdrawal_at_level_1_ends_a_wider_rule` shows it.
