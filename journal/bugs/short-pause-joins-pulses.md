# A short pause joined two floods into one attack

- **Found by** an independent test of the fix for [short pauses](short-pause-splits-attack.md).
- **Symptom.** A pause of 1.4 s within a gap of 6.8 s left the second flood unannounced.
- **Cause.** After any pause the attack stayed open until the first sync after 3 s, which is about 5 s.
- **Fix.** It can be resumed only for as long as the pause kept the detector from observing it, and at most 3 s, unless a peer still has it.
- **Test.** `short_pause_between_two_floods_does_not_join_them`.
