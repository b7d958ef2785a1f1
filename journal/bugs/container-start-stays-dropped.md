# A container that started under a rule for closed ports stayed unreachable

- **Found by** an independent test of the manual.
- **Symptom.** `protect` ran before a container's port was published, and its waiting clients exceeded the threshold. The container then got no packet in 80 s.
- **Cause.** The rule for `closed` packets was right at first. But a port behind DNAT never gets a socket, and only a packet that passes can show that it is served. The dropped samples renewed the confirmation.
- **Fix.** The filter treats 1 in 512 of the packets that a rule matches only as `closed` like `new` ones, if their source has sent to that port before. Without that condition spoofed floods leaked too, and `flood_stays_dropped_while_the_agent_restarts` failed. It repeats the search, so every other rule still applies, and an allowlist entry is never affected. An independent test of the first version added a firewall rule for 3 s during a flood. The port then counted as served for a day, and the flood passed. Such a port is now compared with the counters again, and does not outlive the agent by more than 10 s.
- **Cost and limits.** Up to 0.2% of a flood at closed ports whose sources repeat passes (computed). A service that never replies needs 4,096 dropped samples, and no other flood at closed ports meanwhile.
- **Tests.** `container_that_starts_under_a_rule_for_closed_ports_becomes_reachable`, `flood_is_dropped_again_after_a_firewall_has_hidden_its_rejections`.
