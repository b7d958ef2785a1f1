# One overload limit covered the addresses between two victims

- **Found by** an independent test of detection.
- **Symptom.** Two inseparable floods got one limit on their /22, which dropped 76% of the other traffic there.
- **Cause.** A suspect was narrowed only to a single part with three quarters of its excess.
- **Fix.** Several parts replace it if each is above the threshold and together they have at most half of its addresses. Limits leave out addresses with a higher threshold.
- **Cost and limits.** Floods that exceed the threshold only together still share one limit.
- **Tests.** `overload_limits_cover_only_their_victims`.
