# What an agent enforces after a reboot

## Problem

At f28fe41 a rebooted agent trusted only the log for drop rules, and any one enforcing peer for the allowlist. With the log down:

- A rolling reboot left no server with a saved rule, and each reported ready after 5 s.
- A site that lost power detected nothing, because no peer was enforcing.
- A wiped server took the allowlist of one stale peer.

An earlier study compared five rules. We built the one that it recommended: sync before applying, and recover from a quorum.

## How peers answer

| option | datagrams | result |
| --- | --- | --- |
| Count marks in each round's merged summary | None | Rejected by reasoning. A fetched result, or one from a combiner that was paused, can predate the restart, and can hold the server's own earlier mark |
| Ask every peer each 500 ms | 14,000/s at a waiting site of 60 (computed) | Rejected: the budget is 3,600/s |
| Ask each peer once, and again only when the round's counts show new reports or marks | 7,080 once (computed) | Chosen. A datagram names its recipient's session, so an answer is fresh with no nonce |

## What failed

- **A server that was connected to the log did not ask its peers**, to keep a starting fleet quiet. With three replicas' ports blocked (seed 1,000,042), ticks arrived but no barrier did.
  It now asks once the barrier is 1.5 s overdue.
- **"An empty disk never counts" was not enough.** A wiped server fetches a peer's state, and then its disk is not empty. In seeds 2,000,097 and 2,001,479 with three times the faults, two wiped servers copied one old disk,
  and all three took each other for a quorum. The model check had excluded this as "two lost disks". A server that starts empty now neither stores nor reports a state until something confirms it.
  With that, P5 holds in the model with any number of wiped disks, and the old behavior is a planted bug.
- **The first model check did not finish**: 7 minutes and 1 GB for up to 3 faults at 3 servers and 2 at 4. With sorted servers, no revision in a report that has been reached, and smaller bounds, it takes seconds.
- **The simulator's first waiver hid a planted bug.** It excused any stale state under a stale quorum, which included a stale barrier. The waiver for global rules now needs a quorum with marks.

## Model check

`startup/model.rs` explores the node's own `build_report` and `decide_level`, with the read barrier. Time, epochs, local rules and changes of the site's size are not modeled.
Each size is checked three times: P2 with any lost disks, P2 and P5 with one, and both with any wiped ones, always after a majority has enforced the change.

| servers | faults | states in the largest of the three checks |
| --- | --- | --- |
| 1 | 4 | 890 |
| 2 | 3 | 12,837 |
| 3 | 2 | 112,322 |
| 4 | 1 | 9,448 |
| 5 | 1 | 47,916 |

It catches nine planted bugs: counting oneself, unmarked peers or unconfirmed copies; skipping the mark check, the sync or the fetch; taking the size from gossip; and a stale or early barrier.
It also finds both traces of the combination that `docs/guarantees.md` excludes.

## The sync

A new local rule used to end every wait for the disk. It now overtakes a change that waits for its sync, and does not release it. After one sync has taken 1 s, later changes do not wait until it
ends: a stalled disk would otherwise add 1 s to every change, and P3 has only 1.1 s to spare. Renewals are synced too, since losing one would let a rule's version go backward.

## On processes

Six agents on loopback, a debug build, a loaded 8-core VM, all replicas killed; two runs.

| step | result |
| --- | --- |
| Rolling reboot | Ready with the saved rule after 0.08 to 0.14 s |
| The same with a wiped disk | 0.56 and 0.58 s |
| All six rebooted, then a flood at 1.5x | Dropped everywhere after 1.1 and 1.3 s. None was ready, and none enforced the saved drop rule |
| `trust-disk` for the site | The saved rule everywhere after 0.06 s (one run) |
