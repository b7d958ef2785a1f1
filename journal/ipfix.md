# IPFIX as a sample source

## Problem

Many routers export IPFIX and no sFlow. IPFIX has two kinds of records: flow records, which sum up many packets, and
packet sections (RFC 5476, RFC 7133), which hold the start of one sampled packet.

## Only packet sections

| trial with flow records | result |
| --- | --- |
| softflowd with its default timeouts | Nothing was exported in 72 s. With timeouts of 1 s, it and pmacct took 2 s |
| The public captures, converted to unsampled flow records | A flow's union of TCP flags scored as malformed, and the rules matched 53% of benign packets |
| The same without flags | Five of eight floods were dropped, one partly, and the SYN and direct UDP floods not at all |

So flow records are counted and raise an alert, and so do NetFlow 5 and 9. A record with a section and a packet count above 1 is
a flow record. A section equals an sFlow sample, so both protocols decode to one type behind `DatagramDecoder`, and share the
pacing, the egress and duplicate filters, and tunnels.

## The parser

netflow_parser 2.0 read all 21 test captures of Akvorado, and netgauze-flow-pkt 0.13 failed on five. We keep one parser for each
sender and observation domain, because its own table of sources would not also bound our sampling rates and sequence numbers.

| samples in a datagram | IPFIX, ns per sample | sFlow |
| --: | --: | --: |
| 1 | 356 | 78 |
| 8 | 245 | 64 |

That is decoding alone, with five fields in a record: the best of 15 runs of a release build, on a busy 32-core VM. The parser
allocates each record. At the suggested 1,000 samples a second per threshold, that does not justify a decoder of our own.

## The sampling rate

Four of five section captures state no rate, and neither does softflowd. For such samples:

| option | effect |
| --- | --- |
| Skip them | The site is blind |
| Use the data plane's `sample_rate` | A guess that is too high makes legitimate traffic a flood |
| **Count each as one packet, and raise an alert, until `ipfix_sample_rate` is set** | A flood is underestimated, and never invented |

## Lost datagrams

sFlow's correction for lost datagrams needs a count of datagrams, and IPFIX counts records. The gap is divided by the mean
number of records in a message. Exporters may also number differently, which must not inflate a rate, so missing records are a
signed balance that is spent only in whole messages. In a unit test with 1 to 10 records in a message, the estimate is within 5%
with no loss, with 50% loss, and with numbers that include the message's own records, count messages, or are constant.

softflowd with `-s 10` sent 4,842 samples of 50,000 packets, and the agent counted 48,420 packets: no loss was inferred. We did not
find out where the other 3% stayed.

## Restarts

The first version kept templates only in memory. softflowd sends its template once, and a router may repeat it only every 30 minutes, so each
step of a rolling upgrade would have blinded a server for that long. The agent now stores the template sets and the rates in its data directory.
A template that an exporter changes while the agent is down is misread until its next refresh, as after a lost datagram.

## Not tested

No router's export was run through the agent: only softflowd's, and messages built from the RFCs.
