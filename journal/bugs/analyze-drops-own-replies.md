# `analyze` printed rules for the host's own replies

- **Found by** an independent test of the connectors.
- **Symptom.** A capture of a SYN flood on the interface `any` got eight rules for the outbound SYN-ACKs.
- **Cause.** The direction in Linux cooked headers was ignored.
- **Fix.** Outbound frames are skipped, unless they hold sFlow.
- **Cost and limits.** An Ethernet header has no direction, so such a capture must be taken with `tcpdump -Q in`.
- **Tests.** `outbound_frames_of_a_cooked_capture_are_skipped`.
