# No connection crossed a path that silently drops packets under 1,280 bytes

- **Found by:** a review of the documented limits.
- **Symptom:** With such an MTU between replicas, no log started.
- **Cause:** Every TCP connection used segments of 1,220 bytes, and without ICMP errors Linux does not lower that by default.
- **Fix:** The first TLS message is padded to a full segment. After a handshake has stalled, connections to that IPv4 address use 576-byte packets for 10 minutes. Always using them was rejected: it more than doubles the packets of every transfer.
- **Cost and limits:** 1 KB for each handshake, and one timeout of up to 10 s. New connections to a peer that was paused use small packets too.
- **Open:** If the MTU falls under open connections, heartbeats still pass, so each connection waits for its own timeout, 30 s between replicas. In one run no import was saved for 60 s. Shorter timeouts would end slow transfers. A path that limits only the accepting side's packets to between about 1,000 and 1,260 bytes is not detected (from reading).
- **Tests:** `log_runs_on_ipv4_paths_with_an_mtu_from_576_bytes`, `known_bug_write_succeeds_just_after_the_mtu_has_fallen_to_576_bytes`.
