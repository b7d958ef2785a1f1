# A flood below every site's threshold was listed address by address, and too slowly

- **Found by** `floods --spread --seed 53`: SYNs at 162 victims in a /32, each sampled once a second at a site. 0.3.0 gave it one wide rule in 1.3 s.
- **Symptom.** 6 of 8 seeds missed the deadline.
- **Cause.** The site expected to list the victims in 2 s. In the trace, each half of the prefix was a vector of its own, and each was credited with all the site's headers.
- **Fix.** At under about 1,200 headers a second, a harmless match that has reached a whole prefix is listed only with three times the time to spare.
- **Limits.** Those 8 seeds pass, and 15 of 16 of the test's file. A match that a service could also send is listed as before.
- **Test.** `scattered_victims_with_one_sample_a_second_are_dropped_in_time`.

**Second fix.** Seeds 53, 95 and 179 still failed, with matches that a service could send. At such a low rate, a vector is now credited only with its own share of the headers, and its victims are counted
as a whole: the sample's chance clusters had each seemed easy to list. A vector is no longer divided by prefixes of 4,096 blocks or more, which had left its last part with too few headers.
Sixteen seeds each of the first two files pass.

**Partly reverted.** Wide prefixes divide a vector again. A flood at one /12 and a surge of the same service in another had become one vector: tunnels got the flood's rules in 6 of 6 seeds, and without connection
state a game hid its flood in 4 of 6. Seeds 1 to 8 of the three files miss one deadline either way, and seed 95 is a known issue. Test: `tunnels-beside-carpet.toml`.

**Open.** GRE at 50 addresses of a /8, with 300 kpps at each of 8 sites, misses the deadline in up to 6 of 8 seeds, and 0.3.0's wide rule in none. In one trace, 48 addresses had rules after 0.5 s and the last two after 2.7 s. They
give a site 12 samples a second, which is about what an import needs. By then one site's baseline had their first packets, so it did not enforce one of the rules.
