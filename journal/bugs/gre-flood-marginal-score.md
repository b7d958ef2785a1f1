# A GRE flood from a few hundred hosts was missed by chance

- **Found by** a sweep of generated cases in virtual time.
- **Symptom.** `floods --sites 1 --seed 500000` was dropped late, or never.
- **Cause.** Its few busy sources left the score at 11 or 12 points, and lengths of 730 to 745 bytes were not constant.
- **Fix.** GRE of nearly one medium length, at a site without GRE, counts as a generated field.
- **Cost and limits.** None seen.
- **Tests.** `gre_flood_of_nearly_one_length_is_dropped`.
