# Busy servers missed a small MTU

- **Trigger.** A site's path silently drops large packets, and its agents wait for a core.
- **Cause.** To avoid false alarms, no round with late timers counted as evidence. So such servers seldom switched to small datagrams or raised `small_mtu`, and each round needed retransmissions.
- **Fix.** A late round is ignored only if a result datagram of more than one fragment has arrived in it.
- **Test.** `descheduled_servers_detect_a_small_mtu`. These are the servers of 60 that send small datagrams after 10 s, in simulation, with each descheduled in every round and four seeds:

| MTU | every round counts, as in 0.3.0 | no late round counts | fixed |
| --- | --- | --- | --- |
| 576 | 54 to 58 | 28 to 48 | 54 to 58 |
| 1,280: false alarms | 8 to 13 | 1 to 8 | 1 to 8 |

With nine processes on one busy core, the time to drop did not differ measurably: 0.3 to 1.5 s before and 0.3 to 2.1 s after, in 16 floods each.
A busy server whose path drops large packets only on their way out still switches late.
