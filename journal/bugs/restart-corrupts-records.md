# A restart mixed the figures of two attacks

- **Found by** an independent test of the connectors.
- **Symptom.** The second attack got the first one's peak, and the first grew by the server's downtime.
- **Cause.** The server resumed its stored attack before a peer confirmed it, and the site took the maximum of each figure.
- **Fix.** A stored attack stays unchanged until a sync confirms it.
- **Tests.** `restart_between_two_attacks_keeps_their_figures_apart`.
