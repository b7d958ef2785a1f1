# Known limits of the rule log, and why they stay

## A withdrawn rule can return

- **A reboot with a disk that lost the change, under a quorum that lacks it too.** Narrowed to the case that has no fix (`quorum-restores-withdrawn-rule.md`). Restoring global rules from a quorum only 1.5 s after the start, so that a reachable log answers first, was undone: it missed the deadline of `rolling_reboot_without_the_log_keeps_every_rule`, and left the case without the log open.
- **A suspended majority of replicas.** Closed. A replica no longer trusts its clock after 3 s: it answers no barrier while it holds an unapplied change. The cost is that a rebooted agent waits for a leader's commit in that case.
- **A proposal that outlives an outage.** A leader discards queued proposals when its wall clock jumps ahead. One that it had appended, or holds while both clocks are stopped, is committed. No replica can tell that from a commit just before the outage. It revives nothing, since a proposal is refused if an overlapping rule has ended since its author's revision.
- **A lost file of ended local rule IDs.** Closed, except within the first case (`restarted-server-fetches-withdrawn-rule.md`).
- **`trust-disk`, a restored runtime directory, and `adopt-log` after a restore** are the operator's choice of an older state.

## Outside the promises

- **A majority of disks that lose data, or disks that ignore fsync:** no copy remains. `log restore` and `--without-absent-replicas` discard newer rules by request, and agents that hold them raise `log_diverged`.
- **An override whose sync fails** is answered with `is_durable: false`, so it was never confirmed as durable. Refusing it would keep a wrong rule dropping because of a disk. If both of its files are corrupt, no copy remains, and `overrides_lost` says so.
- **Release 0.1.0 agents at feature level 1** keep that release's withdrawals. Released code cannot be changed; the upgrade ends it.
- **A cut-off server keeps its rules past their expiry,** as it must. It cannot know a newer allowlist entry.
- **A compromised agent or replica:** the promises assume that hosts do not lie.
- **A fleet restored from another's backup, keys and addresses** is that fleet by every identifier that exists. A restore keeps a revocation that most answering agents report, or two that are ahead of the rest, so that one agent can neither hide nor forge one. It prints one that a single agent reports.
- **An entry that panics:** none is known, and skipping one would let replicas differ. `entry_that_panics_ends_the_replicas_and_a_backup_omits_it` tests the recovery.
- **Unread frames** are bounded by bytes (`MAX_UNREAD_BYTES` in `flooddrop-net`).
- **An agent that vanished once without a log line** was not reproduced. An independent test saw SIGHUP have that effect.

## Full tables

One run on real processes: three agents at two sites and three replicas, in a development build, on 8 shared cores at a load average near 36.
The log had 989,900 drop rules, 199,900 allowlist entries, 4,096 tokens of 256 prefixes, 10,000 protected prefixes and, after the first round, the 64 overrides of a site.

| step | time |
| --- | --- |
| A withdrawal at another site; of an automatic rule (3 each) | 0.01 to 0.10 s; 0.15 to 0.32 s |
| A site override or its clear at a peer (7) | At most 0.03 s |
| A flood's rule at a peer (3) | 1.28 s for the site's first samples, then 0.24 and 0.09 s |
| A backup of 61 MB; its restore | 8 s; 19 s |
| A wiped agent; a wiped replica; a reboot of every replica | 11 s; 5 s; 18 s |

Every agent ended with the same number of rules, and the one that was asked had every token. Not covered: the run reached only 397 of 10,000 suppressions, and its rules were far below the limit of 768 MiB.

## The 5 s deadline

None of these was measured again.

- **Saturated machines** (3,600 subscribers at 3,000 writes/s, or 1,000 agents on one VM) measure the test host.
- **Three leaders that fail in a row, 600 ms per fsync, or replicas that run a fifth of the time:** each election needs two syncs and two round trips, so no consensus protocol bounds these.
- **Paths with an MTU under 1,280 bytes** are below IPv6's minimum.
- **2.5 s with paused relays** is within the deadline.
