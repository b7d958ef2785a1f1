# One host flooded a tunnel endpoint without a rule

- **Found by** an independent test of the detector.
- **Symptom.** 4 Mpps of GRE with random payloads passed.
- **Cause.** `portless` and `new_shape` need many senders, and payload formats were known only for UDP.
- **Fix.** Random payloads are `malformed` where the victim's own have had few first bytes. So is one repeated GRE header with reserved bits, which two generated floods had.
- **Cost and limits.** One host with valid headers looks like a new peer, and gets an alert.
- **Tests.** `new_host_at_a_tunnel_is_dropped_only_without_the_tunnel_header`.
