# Rules for eight TCP vectors dropped a crowd's late FINs and resets

- **Symptom.** In 3 of 60 seeds, the vectors got their common match instead of one each.
- **Causes and fixes.**
  1. A few of the crowd's SYNs hid the constants of the flood's, so that their group matched clients, and the whole list was discarded. Such a group is now divided by its repeated windows.
  2. A sample of 40 headers has too few for most groups. The list then needs only half of the sample, and later rounds complete it.
  3. With those fixed, the FIN flood passed whenever it was mined alone, because the crowd excused its missing connections. That was also so without the other seven. A growing service now explains at most four closing segments for each SYN.
- **What failed.** Applying the third fix to all resets gave rules to three of four cases of aborted video requests, whose clients answer each late segment with a reset. Resets without a window or without ACK are exempt.
- **Tests.** `rules_for_eight_tcp_vectors_always_spare_the_closing_segments_of_a_crowd`, `crowd_in_the_sample_gets_no_match_and_hides_no_constant`, `fins-beside-crowd.toml`.

**Corrections.**

- The third fix gave a rule to real late FINs and resets once they were over four times a crowd's SYNs: in 20 of 24 cases, against none in 0.3.0. Older connections close too, so the ratio alone is no evidence. It now counts only together with `generated_fields`. None of the 24 gets a rule, and both flood files pass 30 of 30 seeds. Test: `late-fins-of-a-crowd.toml`.
- Without connection state, the first fix reduced a FIN flood with 20 windows to the one that had repeated, and the rest lacked evidence of its own (3 of 4 seeds). The baseline then has the clients' closing segments, so only groups without a connection need a constant window. Test: `fin_flood_with_listed_windows_is_dropped_without_connection_state`.
- Still open without state: beside a crowd, a list of flag groups that covers most of a mixed flood can fail the count for lack of evidence, where the common match passed it. The scenario that showed this also misses the deadline in 0.3.0.
