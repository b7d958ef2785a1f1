# A rule expired during its flood, if an earlier flood was in the baseline

- **Found by** simulator seeds 72,039,077 and 73,004,233.
- **Symptom.** A SYN flood ended before its site could judge it. The rules for the next one at that victim were never renewed, so it passed for 0.3 s after each TTL.
- **Cause.** The verdict ignored the earlier flood's samples, but the rule's `estimated_collateral_ppm` counted them: 776 of the victim's 1,075. A renewal needs three times that collateral.
- **Fix.** The estimate counts the same samples as the verdict.
- **Tests.** `rule_is_renewed_although_an_earlier_syn_flood_is_in_the_baseline`, and the seeds.
