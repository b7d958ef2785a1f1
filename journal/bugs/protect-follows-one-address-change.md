# protect-follows-one-address-change

Found by an independent test on real processes.

- Symptom: The second address change was never applied.
- Cause: All writes had one idempotency key.
- Fix: Each has its own.
- Test: `protect_drops_a_flood_and_follows_the_hosts_addresses`.
