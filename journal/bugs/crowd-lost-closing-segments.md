# Rules for eight TCP vectors dropped a crowd's late FINs and resets

- **Symptom.** In 3 of 60 seeds, the vectors got their common match instead of one each.
- **Causes and fixes.**
  1. A few of the crowd's SYNs hid the constants of the flood's, so that their group matched clients, and the whole list was discarded. Such a group is now divided by its repeated windows.
  2. A sample of 40 headers has too few for most groups. The list then needs only half of the sample, and later rounds complete it.
  3. With those fixed, the FIN flood passed whenever it was mined alone, because the crowd excused its missing connections. That was also so without the other seven. A growing service now explains at most four closing segments for each SYN.
- **What failed.** Applying the third fix to all resets gave rules to three of four cases of aborted video requests, whose clients answer each late segment with a reset. Resets without a window or without ACK are exempt.
- **Tests.** `rules_for_eight_tcp_vectors_always_spare_the_closing_segments_of_a_crowd`, `crowd_in_the_sample_gets_no_match_and_hides_no_constant`, `fins-beside-crowd.toml`.
