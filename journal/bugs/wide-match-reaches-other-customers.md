# A wide rule and a shared route matched traffic at addresses without a flood

- **Found by** an independent test of the detector, in virtual time, and a review of the export.
- **Symptom.** Replies of 76 bytes from port 123 hopped through a /8, to reserved ports. The rule for the whole /8 named only that port and length, and dropped a later NTP service at another address. So did 0.3.0's. Separately, a group's route covered a protected prefix without a victim, if a wider protected prefix held both.
- **Cause.** The match counted as an amplifier's message because of its packets' destination ports, which it did not name. A group knew only the widest protected prefix.
- **Fix.** The evidence must hold without the fields that the match omits. A group may cover no protected prefix that has none of its members.
- **Cost.** Such a flood gets a rule for each address, and such rules need a route each.
- **Tests.** `flood_that_hops_through_a_whole_prefix_gets_it_only_if_no_service_could_match`. `group_covers_no_protected_prefix_without_a_victim`.
