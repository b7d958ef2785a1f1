# The flow summary lacked established flows

The fast path drops a TCP packet without a lookup if the Bloom filter lacks its flow. With a real agent, a rule that spares `established` and 50,000 ACKs per second,
it dropped the requests of 10 of 10 connections in each case below. Release 0.3.0 dropped none, and neither did the same build without a flood.

| Case | Cause | Fix |
| --- | --- | --- |
| A connection behind DNAT is idle for 18 s after its handshake, as in a pool | Its only record is the handshake's fingerprint, from which the agent could not add it again | The egress program keeps 15 bits of the flow's hash for each fingerprint, in 1 MB. For a handshake that 0.3.0 has recorded, the agent fills the word |
| The handshake uses an unattached uplink, and the route then moves | The socket was missing until the next list, for up to 8 s | The summary replaces the socket lookup only while no interface can bypass the egress program. A link notification ends that at the agent's next read of samples |
| The handshake falls between the creation of the interface and its attachment | The same | Attaching ends it too |

Stable asymmetric routing and direct server return do not reach the last two: the filter records each SYN and SYN-ACK that it passes.
The tests are in `tests/kernel/flow_summary.rs`. Each of the three fails without its fix.

## Cost

`benchmarks/run kernel-cost --cases stateful_drop_tagged --repetitions 5`, three runs on an idle 32-core VM (AMD EPYC). xdp-filter took 103 to 115 ns.

| Interfaces that are up | ns | Instructions |
| --- | --- | --: |
| All attached | 58, 63, 69 | 542 |
| One is not (`--unattached-interface`) | 221, 235, 287 | 668 |

The second row now applies only before Linux 6.6 ([other interfaces](../kernel-fast-path.md#other-interfaces)). It still skips the flow table. On a server with a million past handshakes, their bits make about 3% of a flood's packets take both lookups (computed).
The benchmark has only 100,000.

## Rejected

- A `sockops` program sees every handshake, but attaches to a cgroup and not to a network namespace. A `sk_lookup` program misses outgoing connections.
- Reading the routes would keep the faster row beside a management port. It must follow policy routing and full BGP tables.

## Remaining

A socket is still missing for up to 8 s if it was restored with `TCP_REPAIR` and has sent nothing. So is one on an interface that came up since the agent's last read of samples, until its next read, unless its SYN-ACK [arrives on an attached interface](new-interface-lost-syn-acks.md).
