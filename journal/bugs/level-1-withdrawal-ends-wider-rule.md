# At feature level 1, a withdrawal let other floods under a wider rule pass

- **Found by** the promise check of the upgrade from 0.1.0.
- **Symptom.** A 0.1.0 agent met a full log and published a /17. The withdrawal of one victim's rule ended that too, and another site passed its flood until it had derived a rule, 84 to 174 ms later. An agent that stopped during the withdrawal left the whole /17 suppressed.
- **Cause.** Every level 1 operation that ends the wider rule at 0.1.0 agents suppresses its whole match, and upgraded agents obeyed that suppression too.
- **Fix.** Upgraded agents recognize such an auxiliary suppression by its reason, and ignore it. The operator's own suppression then splits their local copy, as at level 2. An operator's reason with exactly that text gets a full stop.
- **Cost and limits.** 0.1.0 agents keep the gap, and released code cannot be changed. The simulator's P2 checker no longer takes an auxiliary suppression for an operator's.
- **Tests.** `wider_local_rule_is_split_without_a_gap_at_level_1`. `promises_hold_during_an_upgrade` bounds the old agents' gap at 3 s.
