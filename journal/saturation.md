# A rule while the receive path is saturated

Real packets are from `benchmarks/run saturation`. Its servers are scaled down: one veth queue of 256 frames, and a busy wait after XDP
that limits one server to 50 kpps, and each of three to 30 kpps. Virtual time is the simulator's, with a capacity of 500 kpps per server, 8 ms in a full queue,
and 20 seeds per cell, which give the median / worst time at the slowest server. No physical network card was measured.

## The problem

In-memory floods cost a server nothing, so no test had shown this. At five times their capacity, three servers of cf64eae derived no rule, and in a first study an operator's rule took over 4 s.

1. Sampling follows the receive queue, so the site measured its own capacity and not the flood.
2. The flood took 85% of the site's datagrams, where rounds assume 10%.
3. TCP doubles its timeout at each loss, so the rule stream stalled.

## Results

**These are from a 32-core VM with a load average of 50 to 90**, with the new agents in the development profile, and four trials at a time.
Floods have five times the capacity and last 5 s. Cells are the median and range of 3 trials. They precede the last change below, which raised the lowered thresholds.

| flood | rule at one server, ms | on time, % | rule at three servers, ms | on time, % |
| --- | --- | --- | --- | --- |
| Bare SYN, no defense | | 8 | | 49 |
| Bare SYN, cf64eae | 85 (67-86) | 98.1 | none in 2 of 3; 3,364 | 29 |
| Bare SYN | 79 (65-118) | 98.3 | 201 (143-246) | 98.3 |
| The same at twice the capacity, cf64eae | | | 1,935 (1,589-2,524) | 89.5 |
| The same at twice the capacity | 66 (53-146) | 98.5 | 155 (138-**347**) | 97.7 |
| Below `threshold_pps`, cf64eae | none | 9 | | |
| Below `threshold_pps` | 64 (63-71) | 98.4 | 192 (172-205) | 97.5 |
| The same, after the last change | 62 (61-71) | 97.8 | **289 (274-450)** | 93.2 |
| The same, sampling 1 in 1,000 | **3,077 (2,777-3,187)** | 43 | **2,766 (1,438-3,309)** | 83 |
| UDP at a closed port | 125 (90-127) | 97.7 | 193 (176-240) | 96.7 |
| UDP at an open port | 76 (37-84) | 98.2 | **298 (263-365)** | 95.1 |
| ACK | 28 (21-48) | 98.8 | 184 (177-207) | 97.2 |
| Copies of SYNs (a challenge) | 55 (44-74) | 81 | **399 (369-450)** | 94.4 |
| Pulses of 50 ms (the first rule) | 61 (37-80) | 96.9 | 164 (86-165) | 96.6 |
| Copies of queries, with `overload_pps` (a rate limit) | 1,377 (1,153-1,499) | 43 | 1,125 (997-1,339) | 62 |

- The alert came after 14 to 172 ms in every trial.
- **The target of 99% on time is missed everywhere.** Most requests before the rule are late, so 99% of a 5 s flood needs a rule within about 50 ms.
  Three rounds have at least six hops through a full queue, which is 51 ms here (computed), and the first samples take about as long. Only shedding without a rule can close that gap.
- During copies of queries, which get no rule, an operator's rule reached the slowest server in 163 (123-191) ms of one, and 281 (250-325) ms of three. The replica had no WAN delay.
  **This trial does not show QUIC's gain:** cf64eae took 239 (142-302) ms here, and 1,136 ms in an earlier trial. Generators that are descheduled probably leave gaps for TCP. The table of TCP options below has steady loss.

### On an idle machine

A release build of ded2ec6 on a 32-core VM (AMD EPYC, Linux 6.18), one trial at a time. Cells list the three trials. The VM's cores waited 1.3 to 2.6 s in all for the host's,
in each run of 135 to 216 s, which included other benchmarks. The other cases and cf64eae did not run.

| servers | flood | rule, ms | on time, % | flood lost, % | alert, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | Bare SYN | 42, 35, 26 | 99.0, 98.4, 98.6 | 1.06, 1.41, 1.01 | 45, 58, 57 |
| 1 | UDP at an open port | 46, 52, 60 | 99.1, 98.7, 98.1 | 0.95, 1.25, 1.23 | 51, 27, 42 |
| 3 | Bare SYN | 241, 196, 209 | 94.0, 94.1, 93.6 | 4.28, 3.41, 3.64 | 46, 7, 114 |
| 3 | UDP at an open port | **256**, **258**, 239 | 94.1, 93.3, 93.7 | 4.12, 4.34, 3.99 | 57, 45, 39 |
| 3 | SYN below `threshold_pps` | 135, **275**, 155 | 97.5, 93.1, 95.9 | 2.20, 5.28, 2.64 | 73, 49, 27 |

Every trial got a drop rule, and only those below the threshold stayed at their site. Under bare SYNs, three servers took as long as on the busy VM, so its load did not explain their time.
They also answered fewer requests on time here, 94.0% against 98.3%. That was not traced.

## Which counter means a full queue

From the source of Linux 6.12.124.

| driver | a full ring counts in | XDP drops in `rx_dropped` | updated | read here |
| --- | --- | --- | --- | --- |
| mlx5 | `rx_missed_errors` (`rx_out_of_buffer`) | no | by a work item that a reading or the firmware starts | both |
| i40e | `rx_missed_errors`; `rx_dropped` has the other discards | no | each second | both |
| ice, iavf | `rx_dropped`. ice computes `rx_missed_errors`, but does not return it | no | ice: each second | both |
| ixgbe | only `rx_no_dma_resources` of `ethtool -S`. `rx_missed_errors` is the card's own buffer | no | every 2 s | the statistic |
| bnxt | `rx_missed_errors` | no | each second | `rx_missed_errors` |
| ena | `rx_dropped`, and alone in `rx_drops` of `ethtool -S` | **yes** | with the device's keep-alive | the statistic |
| virtio_net | no counter of the guest: the host drops | **yes** | | `rx_missed_errors`, always 0 |
| veth | the **peer's** `tx_dropped` | no | at once | the peer, by its namespace ID |
| bonding | the sum of its members' counters, whatever each means | as its members | as its members | each member |

- **Wrong guess:** that a veth counts its own overflow. Its `rx_dropped` stays 0.
- `rx_dropped` also counts unknown protocols, so under 100 lost packets/s are ignored. It counts an overflow of the backlog too, which with RPS comes after XDP: that is real loss, but it is added to a rate that already has it.
- Subtracting the filter's drops from `rx_dropped` would suit ena, but the filter counts over all interfaces, and counts challenges as drops.
- A reading takes the RTNL lock, which any `ip` command can hold, so a thread of its own reads.
- A counter that moves once a second needs a window of a second, or one batch of samples would carry it all.
  **On such cards the loss is known up to 1 s late**, and copies start as late. `ethtool -S` may be fresher, but I could not measure its cost without the hardware.
- The counters are per interface. A flood on one of many queues therefore also inflates the other queues' traffic. That can raise an alert. It was not tested.

## What each part gains

Virtual time, 7 times the capacity, with a threshold of 3 times the capacity, before onset rounds existed. Times in ms.

| | 3 servers | 12 servers | runs with a minority's rule, of 40 | then at the other site |
| --- | --- | --- | --- | --- |
| All parts | 129 / 160 | 164 / 195 | 0 | 400 |
| Without copies | 146 / 649 | 707 / 1,185 | 40 | 1,100 to 1,200 |
| Without the longer retry interval | 111 / 153 | 156 / 190 | 31 | 1,100 to 1,200 |
| Without weights | 129 / 160 | 164 / 195 | 0 | 1,100 to 1,200 |
| Without lower thresholds | 129 / 160 | 164 / 195 | 0 | 400; a flood below the threshold gets no rule |
| Weights alone | 393 / 714 | none in 5 s | | |
| Copies alone | none in 5 s | none in 5 s | | |

**Copies must be spread over time.** A full queue accepts a packet only when it frees a slot. On a real veth at 85% loss, of 1,065 datagrams with 33 copies each,
73% were lost whole when the copies left back to back, and 0.3% with a 30 µs sleep between them. So a thread sends them, and not one segmented system call.
An erasure code would need fewer packets for a large result, but most messages are one or two datagrams.

**Wrong guess: a full queue only loses.** It also delays: 256 frames at 30 kpps are 8.5 ms. With retries after 3 ms, the combiner gave up before the first answer could arrive,
and one server decided alone although every datagram got through. The same delay let each onset round overtake the query of the last one.
Starting none while the site loses packets took the worst time of three servers from 564 to 151 ms, and cost 12 servers 23 ms at the median.

**Deciding alone needed no new path**, since a server that hears nobody merges its own summary. But the few datagrams that still arrive kept it waiting for results that never completed.
Above 97% loss it now ignores its peers' rounds:

| 12 servers | 20 times the capacity | 50 | 100 | 1,000 |
| --- | --- | --- | --- | --- |
| Listening | 242 / 405 | 549 / 867 | 926 / 1,365 | 1,978 / 3,044 |
| Ignoring above 97% | 242 / 405 | 393 / 443 | 393 / 443 | 393 / 443 |

**The lowered threshold must outlast the loss**, because the rule ends the loss. Otherwise the rule would expire under its flood once per TTL. Each renewal that needs the threshold extends it.

**Failed:** lowering the thresholds for every verdict. A challenge needs no score, and a real crowd at twice the capacity retransmits its SYNs, so it was challenged in 3 of 3 runs.

**Failed:** a threshold of a quarter of the capacity. In 2 of 6 runs the same crowd got a **drop** rule: clients that time out send their request again with a FIN, which is a new shape with constant fields.
Loss thus creates vectors that score as floods. They were 2,200 pps beside a capacity of 10,000, so a flood must now explain half of the lost rate. The crowd then got no rule in 14 of 14 runs.
The cost is that three unrelated floods of equal size, all below the policy's threshold, can hide each other. The tables in virtual time precede this change.

## The rule stream

One message of 200 B on each of 300 open connections, with 85% of the receiver's packets dropped, on loopback:

| TCP option | arrives within 1 s | within 5 s |
| --- | --- | --- |
| None | 49% | 63% |
| `TCP_THIN_LINEAR_TIMEOUTS` | 51% | 64% |
| `TCP_RTO_MAX_MS` of 1 s, its least | 51% | 77% |
| `TCP_RTO_MIN_US` of 8 ms | 73% | 79% |
| All three | 68% | 82% |

An operator's rule needs several such messages in a row, and over a WAN no timeout is below the round trip. So the datagrams themselves must be repeated.

| design | why not |
| --- | --- |
| Signed batches in repeated datagrams (not built) | They carry only the stream. Proposals, replies and a change of relay would need a second protocol, with its own encryption and protection against reflection |
| The TLS bytes of an open connection, also in datagrams (not built) | It needs its own acknowledgements, and opens no new connection |
| QUIC always (not built) | It would replace the measured path of 18,000 servers for a rare case |

QUIC below the link driver reuses the certificates, the frames and the whole log client. It shares the site's UDP socket, since a QUIC packet has a bit that no site datagram has.
An address gets copies only after it has answered a Retry packet, which itself gets 16. Links move after 300 ms of loss and not at once,
because a separable flood has its rule by then, and its site needs the links to publish that.

## Open

- `virtio_net` shows no loss, so a saturated guest behaves as before.
- The copies of QUIC are always 32, and no egress budget counts them. A whole fleet that saturates at once has not been run.
- UDP between agents and replicas is not in the control allowlist. A rule that matches it moves a link back to TCP.
- Raft, the HTTP API and the exchange between sites stay on TCP.
- The sampling rate does not rise with the loss, so a server with a very low capacity has few samples.
- The simulator's connections lose nothing to a full queue.
