# `dropped_packets` was up to twice the real count

- **Found by** an independent test of the connectors.
- **Symptom.** A site of eight reported over 603,000 for 311,000.
- **Cause.** A server took a peer's total, and then added an increase that this total included.
- **Fix.** The total has a fixed offset for what preceded the detection.
- **Tests.** `dropped_total_of_a_peer_is_not_counted_twice`.
