# A local exporter doubled the rates of a server with a data plane

- **Found by** an independent test of the connectors.
- **Symptom.** A flood at 45% of the threshold was dropped.
- **Cause.** Both sources sampled the same packets.
- **Fix.** For 2 s after a sample of the data plane, sFlow from the same host is skipped and counted.
- **Cost and limits.** A switch that samples the same server's port still counts twice.
- **Tests.** `local_exporter_is_skipped_while_the_data_plane_samples`.
