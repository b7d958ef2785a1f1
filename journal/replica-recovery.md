# A replica that may have lost a write never uses its node ID again

## Problem

Raft assumes that a node remembers its votes and entries. Disks get wiped, corrupted and restored, and a restored one
looks valid. In a trial before this work, an emptied replica under its old ID helped elect a leader that lacked 100
acknowledged writes. Replicas must come back from all of this without an operator.

## Options

Each rejected option is a planted bug in the stateright model (`crates/flooddrop-replica/src/recovery/model`).

| option | result |
| --- | --- |
| Same ID, vote at once | Two leaders in one term after 8 steps; a saved entry lost after 12 |
| Same ID, vote only after copying a leader's log | A saved entry lost after 12 steps. The replica acknowledges an entry to the new leader, loses its disk, and catches up from a deposed leader. With the first acknowledgement still in flight, both leaders commit |
| New ID, discard the unvalidated log at once | Lost after 19 steps: a replica that had merely rebooted held the last copy |
| Resume from the newest log of a majority | Lost after 14 steps: the replica left out held the last copy |
| New ID, keep the log until admitted, resume only from all replicas | No violation. Chosen |

## Why it is safe

1. To Raft, a retired ID is a node that crashed for good. Its votes and acknowledgements in flight stay true, because
   nobody can contradict them.
2. A waiting replica discards its log only after a leader has committed the entry that adds its new ID. That entry was
   proposed after the old ID ended, so a majority without this replica holds everything committed.
3. The leader promotes a learner on its own record of the learner's progress, in one joint change that also removes the
   old ID. The old ID counts as a failed voter until then, so the quorum never shrinks.
4. A new epoch starts from the log with the greatest (epoch, last log ID), with all its entries applied. That is Raft's
   election order, so this log holds each committed entry of which a copy survives.

## Wrong guesses

These were found by reasoning while writing the protocol, not by the model.

- **"Recover when fewer than three disks are validated."** A replica with a validated disk may be a learner, or the membership may be stuck between
  its two steps, so three can be validated and still elect nobody. The trigger is now that no member could win an election.
- **"Suspend all five, then compare."** Replicas are suspended at different times. The first three can rejoin the old epoch
  one after another before the last two are suspended. The new epoch then exists only on two replicas, but has the higher
  number, and a later recovery would prefer it and lose writes. The coordinator now reads all reports a second time.
  IDs are used once, so unchanged reports prove an instant at which all five were waiting.
- **"The next epoch is the last plus one."** Restored disks do not know the epochs after their backups, and would reuse a
  number that agents have seen. The number is now at least the Unix time in milliseconds.
- **"A node ID names a position in the list of replicas."** Replacing a host shifts the positions. It now names the server.
  Automatic recovery also needs every voter that the newest log names, or a configuration that lists one replica would
  start a second log.
- **"The runtime directory is empty after a reboot."** It may be on a disk, where an unsynced, older mark survives a power
  loss. The mark carries the kernel's boot ID.

## What was checked

The model has Raft with joint consensus, responses that stay in flight, reboots, disks restored to any earlier length, and
install requests that are delayed without limit. It calls the product's `choose_base` and `can_elect_leader`. It checks that
no saved entry is lost and that no term has two leaders. It uses textbook terms, whereas openraft orders leaders by term and
node ID. It does not cover snapshots, operator commands, concurrent coordinators or liveness, and it takes the second
reading of the reports as one atomic step.

| replicas | elections | reboots | disk losses | recoveries | log length | states |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 0 | 1 | 0 | 6 | 8,830 |
| 3 | 2 | 1 | 1 | 1 | 6 | 146,830 |
| 3 | 3 | 1 | 1 | 1 | 8 | 1,267,220 |
| 3 | 2 | 2 | 1 | 2 | 5 | 4,350,562 |
| 3 | 2 | 0 | 1 | 2, at any time | 6 | 1,470,190 |
| 5 | 1 | 1 | 2 | 1 | 3 | 1,052,341 |

The real code ran 48 seeds of 100 overlapping faults each (kills, power losses, wipes, restores, one-way partitions), with
eight five-replica clusters sharing two worker threads, compaction every few entries and openraft's debug assertions on.
Every cluster came back by itself, with all of the 15,903 rules saved between the faults. The first attempt failed at once
for another reason: shutdown returned before the peer port was free. The seeds fix the faults, not the timing.

Run both with `cargo test -p flooddrop-replica --lib -- --ignored`.

## Cost

A reboot retires a good disk, and costs a snapshot transfer. If three replicas reboot while a fourth is down, the log waits
for the fourth or for an operator, where plain Raft would continue. We accept that: a reboot cannot be told from a restore,
and sites keep defending themselves without the log.
