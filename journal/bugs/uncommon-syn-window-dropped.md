# Rules for a SYN flood drop clients with uncommon windows

- **Found by** an independent test of the change that caused it.
- **Symptom.** At a site with three sampled SYNs, the rules match the windows 26883, 32120, 64860 and 65280.
- **Cause.** Only ten windows are cut out. Linux rounds its window down to a multiple of the segment size.
- **Fix.** None. Cutting out eight more windows spared those clients, but gave each flood 13 rules instead of 9. The fleet then missed its target of 500 ms in the simulator, so that was undone.
- **Cost and limits.** Every multiple cannot be spared: those from 64,076 on alone are 2.2% of a random flood, and 1% may pass. Without these rules, the whole flood passes the in-memory filter. So until a site has sampled its clients' SYNs, an unlisted window is a flow without samples.
- **Tests.** `known_bug_syn_rules_spare_the_windows_of_other_segment_sizes`.
