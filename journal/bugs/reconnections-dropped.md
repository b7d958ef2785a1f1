# The handshakes of reconnecting clients were dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** With connection state and a threshold of 100,000, WebRTC, IKE and OpenVPN handshakes at a service with 3 Mpps got rules.
- **Cause.** They were a new shape, and within the service's jitter, so there was no `mix_change`.
- **Fix.** Such handshakes get `mix_change` if at least half, but not all, of the shared ones are later messages in a session, with lengths that are neither constant nor random.
- **Cost and limits.** Bots that complete their handshakes get an alert. Without connection state, nothing shows that a handshake was answered.
- **Tests.** `every_scenario_file_passes` with `webrtc-reconnections.toml`, `ike-reconnections.toml`, `openvpn-reconnections.toml`.
