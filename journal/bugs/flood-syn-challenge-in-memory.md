# A challenge counted as dropping

- **Found by** an independent test of the detector.
- **Symptom.** A SYN flood got only a `challenge`, the in-memory filter passed all of it, and `run` exited with 0.
- **Cause.** The flood's own ramp was in the baseline, so its SYNs resembled the clients'. The scorer and the evaluation accepted a challenge for P4.
- **Fix.** Random windows are `malformed`, and the clients' windows are cut out. Unroutable sources in the history are the flood's own, so they no longer prevent a source match. A challenged flood is a violation of P4. The scorer had also begun to accept overload limits in a scenario without a flood; that fails the run again, as in 0.2.0.
- **Cost and limits.** SYNs that copy the clients' in every field get only a challenge, since any drop rule would match the clients. The simulator still counts a challenge as a drop. In a trial that passed challenged packets, 491 of 1,500 simulator seeds broke P4, because its sites sample no SYNs. Cutting out the windows of common stacks instead, at up to ten rules, left 10 of 3,000 (from 20,000,000). The six that were read all had an earlier SYN flood; we infer that its samples were taken for the clients'. That is open, and so is the simulator's filter.
- **Failed attempt.** At a site without sampled SYNs, the windows of common stacks were cut out instead. One flood then had nine rules, so the withdrawal or override of one left it dropped, and four simulator tests failed. That was undone.
- **Tests.** `a_challenged_flood_has_no_time_to_drop_and_fails`, `known_bug_syns_with_random_windows_are_dropped_at_a_site_without_sampled_syns`, `known_bug_syn_flood_like_an_earlier_one_in_the_baseline_is_dropped`, `syns_from_private_sources_are_dropped_at_start_up`.
