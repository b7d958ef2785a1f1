# Tokens expired early or late after a leader's clock was corrected

- **Found by:** independent tests of the log and of the clients.
- **Cause:** A replica read the wall clock only at its start.
- **Fix:** It reads it before each command.
- **Test:** `expiry_follows_a_corrected_wall_clock`.

The same cause was reported as token-outlives-ttl-after-clock-step.
