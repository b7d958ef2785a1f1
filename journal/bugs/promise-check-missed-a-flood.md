# The promise check did not probe a flood beside a carpet

- **Symptom.** `promises_hold_for_floods_at_many_sites` once reported that a flood had no outcome in the log. The record showed its global rule at every agent 145 ms after its start.
- **Cause.** The observer probed the four latest floods, and a carpet of 32 displaced the one that ran beside it. The check passed only if an observation fell into the 100 ms between the carpet's removal from the record and the flood's end. P4 was not checked for that flood either.
- **Fix.** Every running flood is probed. No limit or checker changed.
