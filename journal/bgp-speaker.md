# The BGP speaker, and blackholes

## Problem

A flood that fills a site's uplink can only be stopped by a router ahead of it. In a prototype, exporting the rule with
FlowSpec raised goodput from 3.3 to 47 of 47.8 Mbit/s. A wrong byte is costly here: a router answers a malformed route by
resetting the session, which removes every route, and all three speakers of a site send the same bytes.

## Our own encoder

| option | finding |
| --- | --- |
| netgauze-bgp-pkt 0.13, routecore 0.7 | No FlowSpec route type |
| zettabgp 0.6 | The NLRI's length is 2 too high from 240 bytes on |
| bgpkit-parser 0.23 | Encodes correctly, and cannot parse its own IPv6 prefixes. It has no session. It is now the tests' oracle |
| ExaBGP | A Python daemon on every server that may speak |
| **Our own** | Announce-only: it never listens, and does not read a received UPDATE's body |

The test evaluates bgpkit-parser's decoding of each component at every bound, so it compares meaning and not bytes. The
three daemons are three more decoders: each must show exactly the expected text for 8 rounds of 100 random routes.

## What the daemons taught

The prototype had shown a dozen hand-written routes at all three daemons. The first run with random routes failed.

| finding | decision |
| --- | --- |
| **FRR 8.4.4 resets the session for a valid route** with seven terms in one component. Its source has an array of five, and checks the bound one term late | The encoder refuses more than five terms, for every peer. `split_conditions` turns such a match into several. A range that starts at 0 or ends at the maximum takes one term |
| Our first guess at the limit was the NLRI's length, 239 bytes | Five terms keep it below 170, so that check is gone |
| GoBGP 3.10 never completes the TCP handshake with a dynamic neighbor that signs with TCP-MD5 | Its configuration lists the neighbors |
| BIRD 2.0.12 truncates the text of a long route | The test draws no route that BIRD cannot show |

A limit for each peer would save routes at routers that accept more terms. We chose one limit, because a wrong setting
would reset sessions during a flood, and a route reflector passes routes on to routers that the operator did not list.

## Finding the route that resets a session

An UPDATE error does not name the route. For 100 new routes of which one is refused:

| option | resets | routes that stay away |
| --- | --: | --- |
| Announce all again | Endless | All, at each reset |
| Withhold all that were new | 1 | All 100, for the quarantine |
| Bisect | Up to 8 | 1 |
| **Announce the suspects one at a time, 0.5 s apart** | 2 | 1. The last suspect returns after 50 s |

The counts are computed, and a unit test confirms the last row with 10 routes. One new route needs no search. After three
isolated routes, every remaining suspect is withheld, because the router then refuses a class. FRR's resets above exercised
this against a real router: the session settled with 25 of 103 routes announced. A quarantine lasts 10 minutes.

## Knowing that a route is gone

A new allowlist entry may be confirmed only once no router has a route that covers it. BGP acknowledges nothing. The
nearest evidence is the router's TCP acknowledgement, which the speaker reads with `SIOCOUTQ`. It does not show that the
hardware is programmed. After a silent loss, the speaker reports for a hold time that the router may still have routes.

Replacing 100 routes was acknowledged after a median of 1.0 ms by BIRD, 1.4 ms by FRR and 4.2 ms by GoBGP (20 times each, over
a veth pair, in a debug build on a busy 32-core VM). The slowest of any trial took 50 ms, for one route, which fits a delayed ACK.

Three cases would leave a route forever, and each is closed:

| case | answer |
| --- | --- |
| The agent's control thread hangs, and the speaker's thread keeps sending KEEPALIVEs | Sessions are open only under a lease |
| The router proposes a hold time of 0 | The speaker refuses the session |
| The router sends and does not read | A send hold timer (RFC 9687) |

## Blackholes

A router cannot exempt packets from a blackhole, so the log refuses one beside an allowlist entry that can match a routed
packet to its address. The check is in the state machine, and not in the API, so that no revision has both: a later entry
ends the blackhole in the revision before its own.

A plain test for overlap would refuse every IPv6 blackhole, because each fleet allowlists neighbor discovery to `::/0`. That
entry needs a hop limit of 255, which no routed packet has. Another entry with `ttl=255` still refuses, because its later
fragments are allowlisted with any TTL. A fleet with hosts of both families has source-only entries for its replicas, and
those refuse every blackhole of their family.

The check scans the allowlist. With 150,000 entries, `blackhole add` took 0.14 s, and 0.20 s to refuse (once each, in a debug build
on a busy 32-core VM). That is too rare a request for an index.

Rules expire in log time, which stands still while the log is down. For a blackhole that would be wrong twice: a site that is
cut off would keep the address offline, and one that ended it by itself would announce it again later. A blackhole therefore
ends at a wall-clock time, which each server applies, or at its log time, whichever is first. With the only replica
paused, BIRD lost a blackhole of 5 s after 5.02 s.

## Not tested

No hardware router, no route reflector, and no TCP-AO, which the test kernel lacks. FRR runs without zebra, so the test does
not show its discard routes in the kernel.
