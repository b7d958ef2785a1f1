# A saturated server closed its only working link

- **Symptom.** Behind a firewall that passes no UDP to the replicas, a server with 20 to 30% loss lost its TCP connection in 5 of 5 runs, and raised `log_disconnected` in 2. Release 0.3.0 lost it in 1 of 5.
- **Cause.** The server closed its connections first and tried QUIC afterwards. A TCP handshake under loss waits 1 s for each lost segment.
- **Fix.** It closes a connection once that peer has answered over QUIC, and the next dial takes that QUIC connection. TCP does not wait for a peer that left a handshake unanswered.
  Inbound connections close only once the site knows of the loss, which peers of 0.3.0 never do. The connection then survived 5 of 5 runs.
- **Test.** `saturated_server_keeps_its_link_to_a_peer_without_quic`.
