# Full-size ACKs to random ports passed

- **Found by** an independent test with generated workloads.
- **Symptom.** Without connection state, segments of 1,440 bytes at a NAT address got no rule.
- **Cause.** `stream_data` took 8 points from `port_scatter`.
- **Fix.** Segments between random ports are no stream if hundreds of hosts send the same length and flags, to reserved ports too.
- **Cost and limits.** Without the reserved ports, passive FTP uploads were dropped. A flood that avoids them needs other evidence.
- **Tests.** `every_scenario_file_passes` with `full-segments-at-random-ports.toml`.
