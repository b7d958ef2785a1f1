# Allowlist lists have the lowest priority

Found by an independent check of recorded requests.

- Symptom: With a full queue of creations, an update, import or feed of allowlist entries got 429.
- Cause: Only a single creation counted as urgent.
- Fix: Every write of up to 10,000 rules that are all allowlist entries is urgent. A longer one would delay withdrawals.
- Tests: `every_short_write_of_only_allowlist_entries_is_urgent`.
