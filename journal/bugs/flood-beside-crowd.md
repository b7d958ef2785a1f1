# Bots hid behind a crowd

- **Found by** an independent test of the detector.
- **Symptom.** Segments of one new length passed while a crowd arrived.
- **Cause.** Any growth of the service was `mix_change`.
- **Fix.** `separate_senders` and `random_ports`; see [the senders](../evidence-of-senders.md). A later sweep found that `separate_senders` also applied to a crowd's QUIC Initials beside a reflection flood, which dropped 2.7% of a site's legitimate packets. Like SYNs, they are now exempt.
- **Cost and limits.** A flood of Initials during a crowd needs other evidence.
- **Tests.** The cases `flood-reflection-with-quic-surge-2` and `legitimate-quic-version-2-3` of `scenarios/cases`, which CI does not run.
