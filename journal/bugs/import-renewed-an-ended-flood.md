# An import renewed the rules of a flood that had ended

- **Found by:** `repeated_pulse_doubles_the_ttl`, which failed with 26 of 100 seeds: local rules lasted up to 3.6 s longer than their TTL.
- **Cause:** A site that has judged a key as a flood imports its other rules without samples, for as long as that evidence stands. Each such import renewed them.
- **Fix:** A key that matches no packet at the site gets no import. None of 150 seeds then failed.
- **Cost and limits:** A key that also matches clients, as a challenge does, can still renew them until its last announcement is 4 s old.
- **Test:** `repeated_pulse_doubles_the_ttl`, with two of those seeds.
