# An allowlist entry expired before the drop rules of its list

- **Found by:** a feed of 60,000 rules with one TTL, whose allowlisted address was dropped for 0.55 s at its expiry. Release 0.3.0 dropped nothing.
- **Cause:** Each step counted the TTL from its own time, and allowlist entries are written first. Rules of one time also expired in steps, by ID.
- **Fix:** A list's TTLs count from its save. Allowlist entries end after the other rules of their time, and no rule of a list ends before its last step.
- **Cost and limits:** The time of a list's steps is part of its TTL. A batch below feature level 4 keeps its order.
- **Test:** `an_allowlist_entry_expires_after_the_drop_rules_of_its_list`.
