# challenge-blocks-ipv6-behind-ecmp

Found by an independent test that followed public reports of other products.

- Symptom: Behind a router that hashes the IPv6 flow label, over half of all clients needed more than 3 s to pass a challenge at 12 servers, and some never did.
- Cause: Linux picks a new label for each repeated SYN, and only the server that had received the reset admitted it.
- Fix: The filter reports each answered challenge. If its SYN has not returned within 0.1 s, the agent sends it to the site's other servers, which admit that SYN under their own cookie. That covers NATs that change the source port too.
- Rejected: A stateless check is impossible, because the repeated SYN holds nothing from the challenge. The kernel's own SYN cookies need a full accept queue or a sysctl, and a listening socket, which DNAT lacks.
- Cost: A new site message. Hosts whose address a flood spoofs answer challenges too, so the reports are bounded in the kernel and in the agent, and IPv6 comes first. An affected client still waits for its second repetition.
- Test: `repeated_syn_passes_at_another_server_that_has_the_admission`, `admissions_reach_only_the_other_servers_of_the_site`.
