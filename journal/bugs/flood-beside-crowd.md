# Bots hid behind a crowd

- **Found by** an independent test of the detector.
- **Symptom.** Segments of one new length passed while a crowd arrived.
- **Cause.** Any growth of the service was `mix_change`.
- **Fix.** `separate_senders` and `random_ports`; see [the senders](../evidence-of-senders.md). A later sweep found that `separate_senders` also applied to a crowd's QUIC Initials beside a reflection flood, which dropped 2.7% of a site's legitimate packets. Like SYNs, they are now exempt. In 3 of 40 seeds, a few of the crowd's headers then joined the vector of the dropped flood, and got a second rule as its leak. A small addition to an attack must now have grown three times as much as the rest of its service.
- **Cost and limits.** A flood of Initials during a crowd needs other evidence.
- **Tests.** `every_scenario_file_passes`, with one of those seeds in `flood-beside-crowd.toml`.
