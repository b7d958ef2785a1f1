# Clients with one source port were dropped

- **Found by** an independent test of the detector's new signals.
- **Symptom.** RADIUS accounting from port 1646, and a game from port 27005, got rules.
- **Cause.** Datagrams of 300 bytes from one port to another counted as `reflection`.
- **Fix.** They need 480 bytes. RADIUS, other services that answer anyone, and established packets are exempt.
- **Cost and limits.** Without connection state, a new crowd that sends larger datagrams from one port still has the samples of reflection.
- **Tests.** `clients_with_one_source_port_are_not_reflectors`.
