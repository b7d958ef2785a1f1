# tunneled-replies-not-recorded

Found by an independent test on real processes.

- Symptom: Under the rule of an ACK flood inside VXLAN, 0 of 10 connections to a server that speaks first worked. A rule that spares `established` dropped all 10 answered UDP flows.
- Cause: The egress program recorded only the outer header of a reply that left through the tunnel.
- Fix: It opens IPIP, GRE and VXLAN too, for inner sources that the filter has seen as inner destinations. Opening every tunnel would record what a load balancer only forwards.
  An address that has sent a SYN-ACK in a tunnel gets no challenge for its tunneled SYNs, because the challenge would leave outside. Replies in GUE are still not recorded.
- Tests: `flows_that_are_answered_through_vxlan_are_established`, `flows_that_are_answered_through_an_ip_tunnel_are_established_and_not_challenged`.

A SYN that could not be challenged also counted as having passed the challenge, so admission control never shed it: `syn_that_cannot_be_challenged_may_be_shed`.
