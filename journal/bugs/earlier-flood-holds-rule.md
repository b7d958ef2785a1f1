# An earlier flood in the baseline held another site's rule

- **Found by** an operator's trial.
- **Symptom.** 11 and 21 minutes after a reflection of 14 s in observe mode, the site held another site's rule for it, as an attack of 0 pps with 100% collateral.
- **Not reproduced:** how the flood entered the baseline. With the reported delay of 11 minutes, 64 simulator seeds and 6 fleets with the kernel filter, of 3 victims each, held no rule. They varied the rate, the background traffic, the sampling rate and which site was first. A first 192 seeds and 13 fleets waited under 3 minutes, which was a mistake: for 10 minutes the guard takes any rise as a ramp.
- **A guess.** Port 123 also has ordinary replies, so a new rule removes only the NTP samples that were anomalous, or younger than the onset or 2 s. The first version of the fix made the same wrong assumption, that all of them count as unrequested.
- **Cause of the hold.** A site's own mining ignores an earlier burst of flood packets. The guard counted it as a service. A flood at an address that was not yet protected gives the same symptom.
- **Fix.** The guard ignores a burst that is over, if it has 6 samples or more and its examples are all reflected by amplifiers. Unless they are NTP's, their sources must not repeat ([why](earlier-stream-taken-for-reflection.md)).
- **Limits.** An earlier flood of another kind still holds a rule.
- **Tests.** `earlier_reflection_in_the_baseline_holds_no_rule_but_steady_replies_do`.
