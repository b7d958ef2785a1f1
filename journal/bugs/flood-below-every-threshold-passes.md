# Some floods below every site's threshold pass (partly open)

- **Found by** a comparison of P4 with the limits of the exchange between sites, and then 72 synthetic cases at five sites in virtual time, one seed each.
- **Symptom.** Five bots for each site at 600 kpps were never dropped. At 55 samples/s, pulses of 0.5 s and five shared bots were never dropped, and the last of 20 simultaneous floods took 3.1 s. Pulses of 1 s, and one flood at 300 scattered victims, were dropped in all 36 cases.
- **Cause.** Suspects that name other sources did not count as one vector, so no site had the benefit of the others' evidence. For the rest, a pulse of 0.5 s has 27 samples, and a count has headers for four keys.
- **Fix.** Sites pool their evidence for a vector whatever its sources. No change was tried for the rest: the first two lack samples, and more keys in a count would divide the same 160 headers.
- **Cost and limits.** A key still lists at most 64 suspects, so a botnet with other sources at more sites is dropped at only some.
- **Tests.** `botnet_with_other_sources_at_each_site_is_dropped`, `flood_at_300_scattered_victims_is_dropped`, `known_bug_half_second_pulses_at_the_fleets_threshold_are_dropped`, `known_bug_dozens_of_floods_below_every_sites_threshold_are_dropped_in_time`.
