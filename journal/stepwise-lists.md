# Long lists that hold up no urgent write

## Problem

[Uploads](paced-imports.md) made a list's commit short on the wire, but it was still one command and one batch. Each replica, relay, control thread and filter
worked through it ahead of any later change. An allowlist entry waited 5 to 10 s behind a million entries, or got 503, and 3 to 7 s behind 100,000 rules when 1,200 subscribers shared 32 cores.

Release 0.3.0 promises all or none, consecutive IDs, one batch, and that a packet with one verdict before and after has it throughout. It already let a large batch enter the filter in parts.

## Options

| Option | Verdict |
| --- | --- |
| Build the rules and indexes on the replicas as parts arrive, and keep one batch | Every agent still makes an event and a filter change for each rule at the commit: about 2.5 s for a million, by the figures of [rule-store.md](rule-store.md) |
| A shadow copy at each layer, swapped by one short batch | It needs a second state machine, digest tree, filter and kernel copy, each with every concurrent change. The events would still come at once |
| Keep one batch, and let later ones overtake it in the filter | The replicas still block, and events and listings would contradict the filter |
| Write in steps, and hide the unfinished rules from listings | A client that lists and then follows the events would never learn of the hidden rules |
| **Decide at one revision, write in steps, and let listings wait** | Chosen |

Only the last was built. It gives up "one batch" above 4,096 changes: other events fall between the list's, and a server that is cut off midway holds a part until it reconnects.

## Design

A job reads the parts and scans the feed in steps, which changes nothing. One command then checks the token, the preconditions and the limits, and reserves the IDs and the room.
The job is in the replicas' snapshot, so any leader finishes it. Another write to a rule takes that rule out of the plan, so no step undoes a withdrawal.
Rules of the feed do not expire meanwhile, since the job may renew them. The expiry of many rules takes the same steps.

The order is: extend the allowlist, extend the drops, reduce the drops, reduce the allowlist. A rule that moves between sites first covers both.
That order needs room for two generations. So a Bloom filter of the new prefixes finds the old rules that overlap no new one, and those end early as far as `rule_limit` needs.
If the rest overlap, no order helps in general: a thousand rules by source and a thousand by port can each overlap all of the others. Our first version exceeded the limit until its last step, and the kernel filter could then omit rules.
Now no step ends above the limit, so the rest of such a list is one batch, as in 0.3.0. Recording for each old rule the last new one that overlaps it would shorten that batch for sorted lists only.

Reserved IDs are below those of concurrent writes. Each such insertion moved every greater slot of the rule table, so it now reserves a run of slots.

Each part names the length of its list, so one that cannot fit is refused at its first part, and that refusal is stored under its idempotency key.
A set is one value: its chunks are the parts, only those that differ are streamed, and its commit is one short batch.

## The pace

Steps take few bytes, so the egress budget does not limit them. They run at 300,000 changes a second. While urgent writes keep arriving they start at 10,000, and follow the queueing delay.

| 100,000 rules at 300 sites of 4, one run each | Worst urgent write during the steps, ms |
| --- | --: |
| Start at 25,000, and double per round trip | 1,917; 6% of routine writes refused |
| Start at 10,000, and grow by 1.4 | 1,201 and 1,197 |

**Wrong guess:** that the hubs' acknowledgements would show a shortage of CPU time early. Hubs get each batch first, so they are late only once every core is busy.
[rule-path-targets.md](rule-path-targets.md) has the final figures.

## Why a long import is slower than in 0.3.0

0.3.0 sent the list as one record, in four WAN delays and its time on the links, and every urgent write waited behind it. Now the leader sends only what it has measured its link to take.
It starts with 0.9 MB per 400 ms, which suits 20 Mbit/s, and grows fourfold. 95,000 addresses for four followers and three streams count as 5 MB, so they need two more round trips (computed).

The agent's window is not the cause: with 128 parts at first instead of 32, 100,000 IPv6 addresses took the same 2,336 ms in virtual time.
The steps are 0.43 s of that, where virtual time had counted nothing for the batch. Only a configured link rate would let the first burst be larger.
