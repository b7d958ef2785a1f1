# Reports, rules' totals and one notification per flood

At cf64eae a rule's counter lived on one server and ended with the rule, so judging a staged rule meant asking 1,800 servers in time. Observe mode had no
would-drop count. One anycast flood was 300 attacks and 600 webhooks, and nobody could say whether a client had been dropped.

## Where the totals live

Only the chosen option was built. The others' numbers are computed.

| option | why not |
| --- | --- |
| Sites send counters to the rule log | 300 sites x 1,000 busy rules a minute is 5,000 writes a second, above the log's target of 3,000 |
| In the site's summaries | They compete with the headers that detection needs, and a resent round must not count twice |
| Each server pushes periods to its site's archivers | Survives a new disk. But it costs up to 8 connections per server and period whenever any rule matches, and a reader must join several archivers' copies |
| Estimates from samples | A staged rule that matches 100 legitimate packets would usually show 0, which is the case that decides whether to enforce it |
| **Each server stores its own share, and a report sums the shares** | Chosen. No packet is in two shares, and nothing is sent until somebody asks. It reuses the tree of `top` |

The price: a report asks 18,000 servers, a server that is down is missing from it, and a new disk loses its share. The report says each of these.

**The verdict.** A data plane counts what a rule decided, not what it did. A second counter would cost every dropped packet a write. The rule's mode gives the verdict
instead, so the enforcer reads the counter before it changes the mode or ends the rule. Exporters' samples have a shard of their own, and never count as dropped.
A challenge, a rate limit and a rule with mixed modes are divided by their samples.

**Finding the counters that moved.** Sampled rules are read every 2 s. All are read only while the server's dropped or observed total moves, with a pause of 1,000 times the
last sweep's duration. A change waits for at most 2,048 readings. So if over 2,048 rules end or change mode at once, an unsampled rule can lose or misclassify
the packets since the last sweep.

**The files.** Fixed periods fail one way or the other: 10 s with 1,000 busy rules is about 3 GB a week, and an hour makes `--since 10m` meaningless. A token bucket of bytes closes periods
as fast as two weeks of the size limit allow.

## Incidents

Their totals come from the attack records, which every server of a site has, so they survive any one server. Each record gained up to 40 points of cumulative totals. The series
interpolates those, and therefore adds up to the totals exactly. Attacks of one site on nested victims measure the same packets, so only the widest counts while they overlap.

| sFlow to 20 sites of 2 real agents | sent | in the report |
| --- | --- | --- |
| One victim, 10 s | 500M | 491M |
| Three victims, which the detector joined into one /15, 6 s | 450M | 515M; the three rules had 445M |
| One victim, 16 s; half of all agents killed for 2 s | 800M | 791M |

The 14% in the second row are a fixed error, which does not come from the joining. When a flood stops, a server with under 128 samples per second falls back to a longer probe window,
which has the flood's last seconds again. With 50 normal samples per second, floods of 3, 6 and 20 s were 28%, 12% and 4% too high; with 250, one of 6 s was 0.4% too low. The rules' totals are not affected.
A fix either changes the window that detection uses, or adds totals of the short window to each probe's tally. Neither was built.

Counting each sample's source and ports took 8% of the control thread during a flood with random sources. Each doubling of a victim's samples now halves their probability.

## One notification

| option | why not |
| --- | --- |
| The site whose proposal created the global rule announces | An unmitigated attack has no rule, and a site that is cut off from the log must still announce |
| Each site asks all others first | 90,000 handshakes per flood, and two sites can still both see nobody |
| A coordinator sends the webhook | It would need the retries, the storage and the takeover that the sites already have |
| **A coordinator with soft state picks one site, which holds its end until the last site's** | Chosen. The receiver gets the same types and keys as before, with one attack ID |

A site is on standby (`bugs/announcing-site-silences-others.md`) only once the receiver has accepted another site's start, so a site that cannot reach the receiver silences nobody. Every site tells three candidates, and
announces by itself if none answers. With 20 sites of 2 agents, a 200 ms round trip and a busy VM, each of four floods gave one start and one end, and at most one update.
That included killing half of all agents, and all of them. The start came 1.3 to 2.5 s after the flood's, and the end 6.0 to 6.8 s after it stopped.

At 300 sites of one agent, four floods gave 46 to 104 notifications each, and each report lacked three sites. Every site connects to the same three candidates, and an agent took only 256 query connections.
It now takes one more for each site. On an otherwise idle 32-core VM, with a 200 ms round trip and one run each, a flood at all 300 then gave one start and one end, 3.8 s after it began and 6.2 s after it stopped.
One that reached them over 5 s also gave one update. When the announcer was killed, another site sent a start 14 s later, and the end. The reports had every running site, and 85, 98 and 99% of the packets.
A candidate that cannot answer within 2.5 s still makes every site announce: with 300 unoptimized agents on a host with a load average of 300, one flood gave 391 notifications.

## Past verdicts

The history had rules, but modes only as sentences, and a long list of prefixes not at all. It now stores the modes whenever they change. My first test for a gap compared the revision of the
next snapshot. It missed the usual restart, which loads the old revision from disk and replays the rest with later times.
After three imports of 98,000 rules and two removals, an answer took 0.18 s of CPU time.
