# Allowlisted packets counted twice beside a local exporter

- **Found by** an independent test of the connectors.
- **Symptom.** With the kernel filter and pmacctd on one interface, they counted 1.8 times and raised `allowlisted_flood`.
- **Cause.** Duplicates are recognized by the data plane's samples, and it does not sample allowlisted packets.
- **Fix.** A local exporter's allowlisted samples are skipped while the data plane has samples for their /16 or /32. That alone missed a prefix with only allowlisted traffic, so elsewhere the data plane's count of allowlisted packets is deducted.
- **Cost and limits.** Such packets are not counted if they arrive on an interface that only the exporter sees.
- **Tests.** `exporter_counts_only_for_traffic_beyond_that_of_the_data_plane` covers the prefixes, and `local_exporter_is_skipped_where_only_allowlisted_packets_arrive` the count.
