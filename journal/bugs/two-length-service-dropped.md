# A new service with two large lengths was dropped

- **Found by** an independent test of the change that caused it.
- **Symptom.** 3,000 clients with datagrams of 1,231 and 1,256 bytes got a rule, with and without connection state.
- **Cause.** [Up to three large lengths](two-udp-floods-missed.md) at an unused port counted as one.
- **Fix.** They do not if all have 1,200 bytes or more, as those of a transfer over several path MTUs do, unless the port is reserved, the payload is a filler, or no source repeats.
- **Cost and limits.** Bots that send only such lengths to an unreserved port need other evidence, as in 0.2.0. A one-way service with one stack, no known format and only two or three lengths, of which one has 300 to 1,199 bytes, has the samples of a flood and is dropped, as one with a single length is.
- **Tests.** `new_service_with_two_large_lengths_gets_no_rule`, `known_bug_bots_with_two_full_lengths_at_an_unused_port_are_dropped`.
