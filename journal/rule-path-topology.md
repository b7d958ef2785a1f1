# The topology of the rule path

## The problem

At 300 sites and 3,000 changes/s, one leader's death made 49 to 87% of writes fail for 40 s. The replicas fed two relays at each site, and every timeout
added load: 300 ms of silence opened another subscription while the old queue drained, peers promoted standbys, each change of route repeated all
requests, and a dead replica was dialed 1,600 times a second. `LeaderLoad` took an election for a lagging follower, and sent every relay to the new leader.

## The design

`docs/rule-log.md` has the rules. These are the reasons, and the options that lost.

| Decision | Why | What lost |
| --- | --- | --- |
| A source changes only when another reports a later position | A stream that stops may only lack a leader, and a slow one may share its link with every alternative | Comparing `is_current`, as a prototype did, moved up to 366 subscriptions at an election. Trials beside the running transfer added a stream exactly when links were full |
| Idle WAN connections get a report every 2.5 s, and are asked for one at a stall | Liveness is needed only then. It was a status every 450 ms | Asking at each stall of 300 ms, from all four servers: jitter in commits would have cost each replica up to 6,000 frames/s (computed). A standby now asks only when its relay's source is silent, or after 1.5 s |
| A site's new subscription displaces its old one; a displaced relay that is still needed subscribes beside it | A takeover adds no stream | A hard limit of one per site, or of 32 per replica. The halves of a split site, or a site that reaches no hub, would break P3 |
| Hubs come from the directory, by hash | Every agent has it, also with an empty disk | Listing them in the log, which an empty agent has yet to fetch |
| Requests go straight to the leader | A hub would add 100 ms at a uniform 200 ms round trip, and could forge a site's quota | So **connections to the replicas still grow with the sites**: four each, mostly idle |
| The last chunk of a record is forwarded only after verification | Transfers overlap, and a forged record never completes behind an honest relay | Forwarding all of it, which would make a site's servers exclude their relay for a hub's forgery |
| Replicas compress once, and the frames pass through unchanged | A relay neither encodes nor compresses a snapshot that it has just received | Compressing on WAN hops only, which repeats the work at each hub |
| A backlog has a window that follows the delay | It needs no configured rate. On a link of 8 Mbit/s, a snapshot queued for 1.6 s without it, and for under 0.42 s with it (virtual time) | A token bucket, which would need each link's rate |
| An empty `Codes` frame announces this release | 0.3.0 ignores it, so either order of upgrades connects | A second ALPN name, which the link events of three services would have had to carry |
| Per-server codes are removed | They tie the replicas' load to the number of servers | Each server checks a signature per batch again: 60 µs, or 0.06% of a core at ten batches a second, and more at higher rates ([stream-signature.md](stream-signature.md)) |

## The prototype's two failing tests of divergence

Both waited for `diverged_from`, and never got it. A replica reported a divergence only in its keepalive, which it sent after 130 ms without any other frame.
The prototype's stalled relay probed its source every 200 ms, and in the test's timing each answer postponed that keepalive. The relay then took the silence for a failure,
and moved from replica to replica. With answers that do not count as a sent frame, both tests passed in the prototype. Replies have the same effect, so the flaw was in the
keepalive, and not in the topology. A change of the divergence is now sent by itself.

## Measurements

`benchmarks/run rule-log-overload` on a quiet 32-core VM, one run each: 300 sites of four subscribers, 100,000 rules, 3,000 changes/s, an emulated
round trip of 200 ms, and 500 Mbit/s for each replica. The egress budget is part of every row. Times are the worst for any flood or withdrawal to reach 99% of servers.

| Trial | ms | Target | Busiest replica, Mbit/s |
| --- | --: | --: | --: |
| 300 sites reconnect after 10 s | 2,490 | 3,000 | 16 |
| They start with empty disks | 3,800 | 4,000 | 17 |
| All hubs fall silent | 3,045 | 5,000 | 24 |
| The largest region does, on the map | 2,235 | 2,500 | 14 |
| One hub does, before silence counted from its start | 1,747 | 1,700 | 21 |
| Half of every tenth site does, hubs among them, before that change | 1,693 | 1,200 | 21 |

The comparison with `--hubs 0` has only been run on a VM whose load average was 160 to 220, with two subscribers a site, so its latencies and rates are not valid. Without hubs, the leader
sent 38 and 45 Mbit/s while the budget refused over 80% of routine writes. With hubs it sent 9 while the budget refused 70%. **Two more runs with hubs lost 84 and 90% of their urgent writes**, and had elections; the runs
without hubs between them did not. They have no timeline, so it is open whether the VM or the handshakes with hubs caused that.

In virtual time, a rule from another site took this long to reach every running server. The floor is 400 ms, or 500 through a hub.

| Fault, as the rule is proposed | ms | Limit in 0.3.0's test |
| --- | --: | --: |
| The relay is killed; paused | 406; 706 | 450; 800 |
| The first four servers are killed; paused | 1,008; 1,308 | 1,060; 1,450 |
| The first one; two; four lose only the WAN | **906; 958**; 1,762 | 800; 900; 3,000 |
| One of four hubs is killed; paused | 508; 902 | |
| Three are paused; all four; all reserve sites too | 1,952; 2,354; 3,502 | |

## Wrong guesses

- **A relay that loses its WAN** first cost 1,056 ms, and the simulator's test of 1 s failed. Asking for reports after 250 ms of silence, with a timeout of 1.25 round trips, gained 150 ms.
  The remaining loss against 0.3.0 is the price of evidence: that release moved at 300 ms without any.
- **A silent hub** was first timed from the arrival of the evidence, which took 1,352 ms. A source that waits for a leader sends keepalives, so its silence counts from its start.
- **Requests were still repeated three times** at an election, because a standby heard of the new leader a millisecond before its relay did. It now waits for the relay.
- **The end of an outage is a burst of handshakes**, not of bytes. Every isolated server had five attempts pending. Now only the relay has, and the others take turns: a site of 60 makes 64 to 123
  handshakes instead of up to 300. P3 allows no fewer, since the only path may open from any server to any replica. Together with other changes of that hour, 300 sites reconnected in 2.5 s instead of 2.9, and started empty in 3.8 s instead of 5.3.
- **The control allowlist** grew past its 50,000 entries with the hubs, and widened its ranges to gaps of 255 addresses. The hubs' entries are now left out if they do not fit.

## What stands in the way

- A flood that starts 500 ms before its hub falls silent waits for that, for 400 to 600 ms of silence, and for one round trip. A second stream would remove the wait, and double the load.
- A relay sends a snapshot to every server of its site. At 1,000,000 rules, a site would need two levels.
- A record that is abandoned starts again at its first byte.
- The gains of compression and of standing subscriptions were not measured by themselves. At a uniform round trip, the latter can gain nothing: a subscription reaches the new leader before its first commit.
