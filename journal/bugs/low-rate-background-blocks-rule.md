# A slow precursor blocked its rule at a small site

- **Found by** an independent test with generated workloads.
- **Symptom.** After 1,500 packets/s of monlist replies at a site with 600,000, 3 Mpps of them got no rule.
- **Cause.** [The allowance for a precursor](low_rate_precursor_blocks_rule.md) was capped at 0.08% of the site.
- **Fix.** A rule for `closed` ports takes nothing from a service, so it may match up to 1% of its flood.
- **Cost and limits.** At other ports, and without connection state, a steady flow over the site's limit still blocks the rule if no field separates it. Lifting the cap for all unrequested replies dropped slow flows of SIP, STUN and RDP. `known_bug_reflection_with_the_lengths_of_requested_replies_is_dropped` shows that limit.
- **Tests.** `every_scenario_file_passes` with `reflection-after-precursor.toml`.
