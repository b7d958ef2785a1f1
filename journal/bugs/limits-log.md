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
- **A fleet restored from another's backup, keys and addresses** is that fleet by every identifier that exists: a restore that told them apart would refuse the recovery of a fleet that has only its backups. Agents' answers are unsigned, but arrive over mutual TLS. A restore keeps a revocation that most answering agents report, or two that are ahead of the rest, so that one agent can neither hide nor forge one. It prints one that a single agent reports.
- **An entry that panics:** none is known, and skipping one would let replicas differ. `entry_that_panics_ends_the_replicas_and_a_backup_omits_it` tests the recovery.
- **Unread frames** are bounded by bytes (`unread_events_are_bounded_in_bytes`).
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

- **3,600 subscribers that reconnect at 3,000 writes/s** took 5.3 to 5.5 s on one 32-core VM. That was neither measured again nor traced, and the VM was 42% idle, so saturation is not shown to be the cause. No quick test reproduces it.
- **1,000 agents on one VM** measure the test host (`test-fleet-on-one-vm.md`).
- **Leaders that fail in a row, or slow disks.** An entry that two of four followers hold is saved if the failed leader had synced it, and otherwise is not. They cannot tell, and enforcing an unsaved rule breaks P1, so only a new leader's commit decides it. That takes three syncs in sequence, and any leader can fail before the last. So no bound holds for every disk and every run of failures (`known_bug_last_commit_of_a_leader_arrives_while_every_later_leader_fails`, `known_bug_saved_rules_arrive_in_time_after_an_election_on_slow_disks`). `leaders-fail-in-a-row.md` shortened each election. Followers could infer the commit when three of them hold the entry; that was not tried.
- **Replicas that run a fifth of the time** delay writes, but the deadline starts when a write is saved. In one run each, with five replicas stopped for 400 ms of every 500, no write took over 0.5 s without a WAN delay. With an emulated round trip of 200 ms, two of three writes failed after 9 s. The emulator delays a frame only once its process has read it, which adds a pause that a real network would not.
- **Paths with an MTU under 1,280 bytes:** see `small-mtu-stalls-connections.md`.
- **2.5 s with paused relays** is within the deadline.
