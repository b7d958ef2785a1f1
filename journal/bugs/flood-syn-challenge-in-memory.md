# A challenge counted as dropping

- **Found by** an independent test of the detector.
- **Symptom.** A SYN flood got only a `challenge`, the in-memory filter passed all of it, and `run` exited with 0.
- **Cause.** The flood's own ramp was in the baseline, so its SYNs resembled the clients'. The scorer and the evaluation accepted a challenge for P4.
- **Fix.** Random windows are `malformed`, and the clients' windows are cut out. Unroutable sources in the history are the flood's own, so they no longer prevent a source match. A challenged flood is a violation of P4. The scorer had also begun to accept overload limits in a scenario without a flood; that fails the run again, as in 0.2.0. A site without sampled SYNs cuts out the windows of common stacks. SYNs of no common stack, at an address that received mostly SYNs, are an earlier flood and no reference. Samples between those windows are no collateral unless they were steady. With a filter that passes challenged packets, 0 of 8,000 simulator seeds (from 20,000,000) then miss a flood.
- **Cost and limits.** Without sampled SYNs, one flood gets up to ten rules, and withdrawing one passes only its windows. They also drop clients with an unlisted window. One rule would drop every new client of that address. SYNs that copy the clients' in every field get only a challenge, since any drop rule would match the clients.
- **Tests.** `a_challenged_flood_has_no_time_to_drop_and_fails`, `syns_with_random_windows_are_dropped_at_a_site_without_sampled_syns`, `syn_flood_like_an_earlier_one_in_the_baseline_is_dropped`, `syns_from_private_sources_are_dropped_at_start_up`.
- **Open.** With an 8 s ramp, the drop rules can end at window 63,999 or 64,239, below the clients' 64,240 and 65,535. The 2% of the flood above that is challenged and gets no drop rule, so the in-memory filter passes it. That happened in 2 of 150 seeds in virtual time, and in 0 of 24 runs on processes (`known_bug_ramped_syn_flood_is_dropped_up_to_the_largest_windows`).
