# allowlisted-ipv6-fragment-dropped

Found by an independent test on real processes.

- Symptom: Allowlisted IPv6 fragments were dropped, while entries exempted fragments of other protocols and all ICMPv6 fragments.
- Cause: The row for later fragments had one protocol range.
- Fix: It has the entry's exact protocols, a third row covers extension headers, and neighbor discovery gets none.
- Test: `entry_exempts_exactly_the_later_fragments_that_its_datagrams_can_have`.
