# Another site's allowlist entry applied after a power loss

- **Found by** an independent test of the log.
- **Symptom.** A site that rebooted without the log passed a flood that the entry matched.
- **Cause.** Rules' modes were decided only at full enforcement.
- **Fix.** They are decided at every level.
- **Cost and limits.** None measured.
- **Tests.** `allowlist_entry_of_another_site_is_only_observed_after_a_power_loss`.
