# Small MTUs, clones, moved disks and two releases at one site

## Silently dropped large packets

A site that dropped packets over 1,280 B lost every full datagram of 1,400 B. Small ones still arrived, so every server looked healthy while no large summary got through.

| option | result |
| --- | --- |
| Always 1,232 B | Fixes 1,280 B with no state, for 13% less payload per datagram. A tunnel over IPv4 can go lower |
| Always 576 B | Three times the datagrams on every healthy site (computed). Rejected |
| Probe each path with padded datagrams | Two of 60 servers talk once in 30 rounds, so a path would be judged too late for P4 (computed). Not built |
| 1,232 B, and 576 B for a repeated request | Chosen. It needs no detection to be right |

The last option alone wastes two attempts in every round, so a server that needs it four rounds in a row stays with small datagrams. That still gave 3,768 datagrams/s with 20 of 60 servers affected,
because the other 40 kept sending them full results. Contributions now carry the sender's size, which gave 3,194/s.

Simulated, 60 servers, `cargo test -p flooddrop-site mtu -- --nocapture`. Chatter is the worst 10 s of a minute. Each time is one run from a random phase, with a merge of 10.8 kB.

| MTU | servers affected | idle, datagrams/s (limit 3,600) | attack (limit 9,000) | three rounds |
| --- | --- | --- | --- | --- |
| 1,280 | 60 | 2,360 | 5,363 | 21 ms |
| 576 | 20 | 3,194 | 7,816 | 71 ms |
| 576 | 60 | 3,213 | 7,213 | 208 ms |
| 576, from the attack's start | 60 | | | 106 to 171 ms in 10 runs |

The smaller datagram has a cost. The site tests' summaries of 1,200, 2,400 and 12,500 B were sized to fill 1, 2 and 10 datagrams. At the same byte sizes four tests failed: with descheduling, idle chatter was 4,505/s,
and three rounds took up to 188 ms instead of 110. We scaled the sizes by 13% to keep the datagram counts, and left limits, timing and seeds alone. So an idle summary must stay below 1,128 B.

## Clones and copied keys

Refusing the second server with an ID would leave its traffic uncounted, and nothing says which is the original. So one of the two takes a random alias in the site exchange, and raises the alert.

A fleet ID in the configuration would be copied along with the keys. The log's ID is drawn by its first leader, so datagrams carry that. A fleet that is restored from another's log backup, with its keys and addresses, is still taken for the same fleet.

## Two releases

A combiner cannot merge summaries that it cannot decode. Keeping both releases in one membership would have needed the old code to rank combiners by version. Raising the wire version makes the old code split the site by itself.
The log has no site sizes until the upgrade ends, so the new servers count the old ones from their authenticated probes.

We upgraded six agents of f28fe41 one at a time, after their three replicas (loopback, sFlow, a debug build, a loaded VM). After each step a flood at 1.5x was dropped by all six in 0.20 to 0.31 s.
With three of each release, neither half's share reached the unscaled threshold.

## A full local table

Refusing new rules let 4,096 idle ones block every new flood. Always evicting would trade one flood for another. So the table evicts only idle rules at 4,096, and grows to 8,192 while the detector derives wider rules.
An eviction binds peers, unlike an expiry: otherwise repair would bring the rule back as a successor.

## Splitting `Node`

`Node` had 34 fields that nine files shared. With components that own their state it had 15. We expected less code, but it grew by about 230 lines: each component needs a constructor and a context for what it borrows.
