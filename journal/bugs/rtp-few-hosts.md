# RTP from a few hosts at a reserved port passed

- **Found by** an independent test of the change that caused it.
- **Symptom.** 12 hosts with RTP headers and ever new ports flooded UDP port 443 without a rule.
- **Cause.** [RTP was exempt](rtp-trunk-dropped.md) from `flow_churn` at any port.
- **Fix.** Below port 1024, it is exempt only where the victim has received RTP, or without a baseline. At port 443 it also is unless its lengths are random: the first attempt dropped WebRTC from a few NAT gateways there.
- **Cost and limits.** Gateways that begin to send to a new service on such a port get a rule that names them, as in 0.2.0, unless they are `established`. At port 443 the fix is undone for RTP with the lengths of real calls, which has the samples of WebRTC: `known_bug_copies_of_calls_from_a_few_hosts_at_port_443_are_dropped`.
- **Tests.** `rtp_from_a_few_hosts_at_a_reserved_port_is_dropped`.
