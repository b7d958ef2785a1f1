# A pause of about 3 s split an attack

- **Found by** an independent test of the fix for longer pauses.
- **Symptom.** After its site was paused for 2.9 to 3.2 s, an attack ended and started again under a new ID.
- **Cause.** A pause was recognized by an end that came later than usual, and this end has the usual age. A poll that preceded the detector's event skipped that check too.
- **Fix.** A gap of over 1.5 s between the polls of the detector is a pause, and an end within 1.5 s after it waits for a new detection.
- **Rejected.** Leaving pauses out of the detector's timeout: one paused server would join two pulses that its peers separate.
- **Tests.** `pause_of_three_seconds_keeps_the_id`, and `gap_of_three_seconds_in_a_flood_ends_its_attack` for the opposite mistake.
