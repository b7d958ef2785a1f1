# Challenges went to a load balancer that discards them

- **Found by** an independent test of the kernel filter.
- **Symptom.** Behind a mock of a load balancer with direct server return, 258 of 600 clients connected.
- **Cause.** A challenge went to the SYN's source MAC address.
- **Fix.** The egress program records the router of the host's own SYN-ACKs, for each local address and interface. A challenge goes there unless the SYN's sender is a router too, or the client itself. A neighbor counts as a router once two addresses were reached through it, so a health checker on the link never does. Until a router is known, a challenge to the one address that a neighbor has reached goes to that neighbor.
- **Cost and limits.** One or two more table lookups for each SYN-ACK and challenge. `bpf_fib_lookup` was not used, because it refuses interfaces without forwarding. Until the host has answered two clients, new clients pass only within the budget for repeated SYNs. A frame that still has its VLAN tag is not redirected: an independent test of the first version showed that the router can be on another VLAN.
- **Tests.** `challenge_goes_to_the_router_if_the_syn_came_from_a_load_balancer`, `challenge_follows_the_earlier_syn_ack_to_the_only_client`.
