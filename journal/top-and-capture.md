# `top` and captures

In a trial of 0.3.0, a DNS flood of random names under one zone was `unmitigated`, and the operator could not learn the zone.
There were four example headers, a pcap that was rebuilt from headers, and nothing at all without an attack record.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Which packets? | A tap for each request, with its own match and sampling | The detector's samples. They would answer at once, but have no bytes, no allowlisted packets, and at 1 in 1,000 nothing of a quiet service. Adding bytes would cost every idle agent |
| How does the kernel filter copy them? | A branch on one word, and a ring buffer in an array of maps that exists only during the request | Loading a second filter with the tap compiled in. It is free when idle, but runs the verifier on 18,000 servers for each refresh. A permanent ring costs 4 MB per tap |
| How is the rate bounded? | A debt of taken packets. Each 256 past the burst halve the probability, and the reader repays 10,000 per second | A token bucket keeps the first packets of each interval, so its weights are unknown. A probability that only the reader sets overflows the ring before its first poll |
| Random subdomains | Subdomains that are light beside their remaining siblings count for their parent | A share of the total as the threshold. Beside a flood of 99%, every legitimate name would vanish into its top-level domain. A fixed number of labels fails for `co.uk` and for floods deep in a zone |
| Bounded memory | An exact table of the samples, cut to its heaviest quarter at 16,384 rows | A sketch. The tap already bounds the samples, and names must be folded before rows are cut |
| The fleet | One server of each site asks the others | 18,000 handshakes at the asking agent |
| Who fills a capture? | Each server's batches start at its share of the count, and double | First come, first served gives a flood's whole file to the nearest server. Fixed shares lose the packets of a flow that only one server has |
| The DNS parser | `domain`, without default features. It reads a question whose answers are cut off | |

The rejected options were judged on paper, and not built.

A challenge overwrites the SYN, so the tap has a second hook before it. The payload of a tunneled packet is found again in user space.

## Time for the fleet

`benchmarks/run top` at c4e5ec93, on an otherwise idle 32-core VM; [performance](../docs/performance.md#top-and-reports) has the table.
The limit for `top` is its 1 s of measurement plus three round trips: two for TCP and TLS, and one for the request.

| 300 sites of 1 server | limit, s | measured, s | the rest |
| --- | --- | --- | --- |
| 100 ms between sites | 1.3 | 1.45 | 300 handshakes and 89,000 rows on one thread; not measured apart |
| 300 ms | 1.9 | 1.80 | Each site measures for less than 1 s, to answer within 1.8 s |
| 100 ms, 3 sites paused | | 1.76 | The connection timeout of 1.75 s |

No run had 60 servers at each of 300 sites. One site of 60 added 0.03 s to one server's time.
A server that stalls while its site still lists it as live delays the answer to 3 s, and one that stalls during the request by up to 4 s.
A shorter timeout would report healthy servers as missing on a busy host.

## The cost of an open tap

CPU time per dropped packet above that with no tap, from 5 alternating runs of 4 million in-memory frames. The machine was busy:
the run with no tap varied from 99 to 154 ns, its driver included. So only the large differences mean much.

| open taps | two calls and the kernel's random helper, ns | one call and an inline generator, ns |
| --- | --- | --- |
| One that matches the flood | 76 (68-86) | 27 (12-54) |
| One that matches nothing | 43 (21-46) | 19 (-3-49) |
| Eight that match nothing | 167 (127-193) | 59 (5-78) |
| One that only the connection state rejects | 400 (255-426) | 55 (6-75) |

The last row's gain has another cause. The first version looked up the socket of every packet, which made dropping four times slower.
Now 16 such lookups count as one taken packet. A condition on `connection` therefore samples once the other conditions match over 160,000 packets per second.
With a matching flood, five estimates of 8.4 million packets were within 1.1%, from about 20,000 samples each.

## What failed

- A capture stayed open for its 10 minutes after its client had left. The listener permits half-closed connections, so only a write reveals that.
  An idle capture now writes an empty block every 2 s.
- A server first sent at most 10 MB/s, less than its tap takes of full-size frames. A capture of 100,000 lost 26,540 more to its own buffer.
- An exporter's samples count when they arrive. With batches every 1 s, 7 measurements of 1 s were within 0.2%; with batches every 0.7 s they were 30% low or 40% high.
  The detector's pacer would smooth that, but it does not carry the bytes. [Each exporter now has its own duration](bugs/top-rate-skewed-by-batches.md).

At first any agent could capture anywhere. [Servers now verify a signature by the token](signed-captures.md).
