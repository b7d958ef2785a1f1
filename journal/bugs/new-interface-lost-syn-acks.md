# A new interface lost its SYN-ACKs

`protect` ran with a drop that spares `established` and 15,000 ACKs per second. The host connected through another interface, and the replies arrived on the filtered one.

| Case | Effect | Cause | Fix |
| --- | --- | --- | --- |
| The interface is created, or comes up again | 4 of 9 connections that started at once lost their SYN-ACK. Without a running agent, none could connect. Release 0.3.0 lost none | The SYN leaves before the agent has read the link notification, so the flow summary lacks it | A SYN-ACK always gets the socket lookup. If it passes, its flow is recorded |
| An interface changes every 2 s, as on a container host | The filter read the same side of the summary for all 28 s, instead of 8 s. It then fills up, and saves no lookup | Each change completed that side again, and cleared the other one, which never became old enough | Only a change of sides clears one |
| Ctrl-C beside 250 veths | The filter kept dropping for 8.1 s, and meanwhile missed their handshakes | The newest pins were removed first, at 35 ms each | The filter is removed first |

The tests are in `tests/kernel/flow_summary.rs`. Each fails without its fix.

A flood of SYN-ACKs now costs a socket lookup per packet, as in 0.3.0, and as a UDP flood under such a rule does. So the most expensive flood costs the same.
Attaching to interfaces that are down would have kept the faster path, but it misses an interface that is created while no agent runs.

## Remaining

A connection whose whole handshake uses the new interface, and whose packets then move to an attached one, is dropped until the agent reads the notification.
