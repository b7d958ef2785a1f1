# Widened victim is not notified

Found by an independent test of a site.

- Symptom: A flood moved from one host to its /24, and no webhook named the /24.
- Cause: Only a peak or the status caused an update.
- Fix: Each server remembers the victim of the last notification, so the messages between servers are unchanged.
- Tests: `wider_victim_is_announced_once`.

The same cause was reported as widened_victim_not_notified.
