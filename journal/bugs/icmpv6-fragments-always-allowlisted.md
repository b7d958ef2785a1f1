# Every later ICMPv6 fragment was allowlisted

- **Found by** an independent test of the kernel filter.
- **Symptom.** 245,960 of a blocked host's 251,959 packets passed.
- **Cause.** The control entry for neighbor discovery covered its protocol's later fragments.
- **Fix.** Such an entry covers none, since hosts ignore fragmented neighbor discovery.
- **Tests.** `entry_exempts_exactly_the_later_fragments_that_its_datagrams_can_have`.
