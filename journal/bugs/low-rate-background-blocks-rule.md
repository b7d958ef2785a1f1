# A slow precursor blocked its rule at a small site

- **Found by** an independent test with generated workloads.
- **Symptom.** After 1,500 packets/s of monlist replies at a site with 600,000, 3 Mpps of them got no rule.
- **Cause.** [The allowance for a precursor](low_rate_precursor_blocks_rule.md) was capped at 0.08% of the site.
- **Fix.** That cap does not apply to invalid packets and unrequested replies. A rule for closed ports may match up to 1% of its flood.
- **Cost and limits.** Unless the port is `closed`, a steady flow of over 2,000 packets/s that no field separates still blocks the rule, since it may be a service.
- **Tests.** `every_scenario_file_passes` with `reflection-after-precursor.toml`.
