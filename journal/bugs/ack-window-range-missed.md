# Spoofed ACKs with high random windows passed

- **Found by** an independent test of the change that caused it.
- **Symptom.** ACKs with windows from 32,768 got no rule.
- **Cause.** Their windows varied within a factor of four, like those of [a download](legitimate-tv-download.md).
- **Fix.** That excuse needs windows of at most 25,000.
- **Cost and limits.** None seen.
- **Tests.** `acks_with_high_random_windows_are_no_download`.
