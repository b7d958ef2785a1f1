# Spoofed ACKs with small windows passed as a download

- **Found by** a review of the change that caused it.
- **Symptom.** Without connection state, bare ACKs with windows of 8,192 to 24,000 got no rule.
- **Cause.** They had every property of [a download](legitimate-tv-download.md).
- **Fix.** A download also needs a victim that has had the service, or that receives something else than bare ACKs there.
- **Cost and limits.** At a running service they still pass. A download by 900,000 devices repeats a source about once in the 1,280 shared headers, and Linux scales its windows to that range, so a download that is under way has the same samples. Connection state separates them.
- **Tests.** `spoofed_acks_with_small_windows_at_an_unused_port_are_dropped`, `known_bug_spoofed_acks_with_small_windows_are_dropped`.
