# An allowlist entry exempted fragments of other protocols

- **Found by** an independent test of the kernel filter.
- **Symptom.** With `icmp_type=8`, later fragments of TCP, UDP, GRE and ESP passed.
- **Cause.** The protocols 1 and 58 became the range 1-58.
- **Fix.** The row has the exact protocols.
- **Tests.** `entry_exempts_exactly_the_later_fragments_that_its_datagrams_can_have`.
