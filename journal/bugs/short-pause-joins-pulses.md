# A short pause joins two floods into one attack

Open.

- **Found by** an independent test of the fix for [short pauses](short-pause-splits-attack.md). It precedes that fix.
- **Symptom.** With sFlow, a pause of 1.4 s within a gap of 6.8 s leaves the second flood unannounced.
- **Cause.** Not fully known. For about 1 s after the pause the detector observes the attack again, which prolongs it by about 3.3 s. That did not happen in one run without legitimate traffic, nor in a test of the detector alone that delivered the pause's samples at once.
- **Failed attempt.** After a pause the attack table kept an ended attack open for about 5 s. It now does so only for the pause's length, and at most 3 s. That closes another way to join two floods (`short_pause_between_two_floods_does_not_join_them`), but the case still fails.
- **Test.** `known_bug_pause_after_a_flood_does_not_prolong_its_attack`. It depends on timing, so a run that misses the bug does not fail.
