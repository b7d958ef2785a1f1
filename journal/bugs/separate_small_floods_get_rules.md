# Different small floods were summed

- **Found by** an independent test of the detector.
- **Symptom.** Twenty victims at 40% of the threshold, each with another reflector, got rules for all their UDP.
- **Cause.** No port stood out among equally large ones, so all were one vector.
- **Fix.** A listed amplifier's port is always a vector, and the rest is divided by destination.
- **Cost and limits.** None seen.
- **Tests.** `different_small_floods_at_different_victims_are_not_summed`.
