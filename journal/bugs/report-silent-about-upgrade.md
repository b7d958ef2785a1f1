# A report did not say that counting began with the upgrade

**Trigger.** A staged rule matches traffic under release 0.3.0. After the upgrade, `report --rule ID --since 7d` showed no packets and no warning, which suggests that the rule is safe to enforce.

**Cause.** A server gave the start of its history as the start of its counting, and the history survives an upgrade.

**Fix.** It gives the time of the history's first entry with modes, which only this release writes.
