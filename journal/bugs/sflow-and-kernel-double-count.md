# A local exporter doubled the rates of a server with a data plane

- **Found by** an independent test of the connectors.
- **Symptom.** A flood at 45% of the threshold was dropped.
- **Cause.** Both sources sampled the same packets.
- **Fix.** The first attempt skipped all sFlow from the same host while the data plane sampled. A second independent test (local-exporter-of-other-interface-ignored) showed that this hid a flood on another interface. Now each class of traffic (destination /16 or /32, protocol and privileged port) counts with the larger of the two rates. With /24 classes, a carpet flood over a /16 had too few samples in each, and still counted twice (sparse-flood-counted-twice). Comparing interface indexes was rejected: an exporter or a relay need not report them.
- **Cost and limits.** Traffic of one class on two interfaces counts as the larger part only. A switch that samples the same server's port still counts twice.
- **Tests.** `exporter_counts_only_for_traffic_beyond_that_of_the_data_plane`, `local_exporter_is_skipped_where_it_repeats_the_data_plane`.
- **Not reproduced.** One run counted 14% too many packets. Six repeats on a busy 32-core VM gave 0.8 to 3.3%. Pausing the exporter or the agent for 1, 2.5 and 4.5 s, once each, gave at most 4.0%. By the code, an exporter's sample counts again if it is over 2 to 4 s later than the data plane's, or earlier.
