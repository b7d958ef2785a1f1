# A replica stores its log in one append-only file

## Problem

A replica must keep every entry and vote that it acknowledged, notice when it has not, and stay small on disk under
3,000 operations/s. Two more requirements decided the design:

- A test must be able to discard unsynced writes. SIGKILL keeps the page cache, so it shows nothing about fsync.
- Operators copy data directories while the replica runs. When all five are restored from such copies, the copies must
  be usable, and a damaged one should still give its valid prefix.

## Options

The figures for the libraries come from a trial before this work (1,000 synced batches of 100 records, 8-core VM).
None of the three was built into the replica: they were rejected on their design.

| option | append p50 | why not |
| --- | --- | --- |
| raft-log 0.4.6 | 1.8-1.9 ms | 2 of 132 single-bit flips opened without an error and with half the log missing. Several chunk files and a separate snapshot file, so a live copy can miss one |
| redb 5.0.1 | 0.9-1.0 ms | The first plan, for its transactions. But it reuses pages, so we expect a copy taken across several commits to be inconsistent, with no prefix to salvage (reasoned, not tried) |
| fjall 3.1.14 | 0.5-0.6 ms | Many files, rewritten in the background: the same problem with live copies |
| one append-only file | 0.4-0.6 ms, the disk's fsync floor | Chosen. Reads come from memory, so no index is needed |

## Design

The file is a header, a snapshot, then checksummed records. Compaction writes a new file and renames it over the old
one. Whoever copies it therefore reads a prefix of one inode, which is a valid older log. Known failures of openraft
applications have no place to occur:

| failure | why it cannot happen |
| --- | --- |
| The purge point is not saved, so the node cannot restart | On disk, the snapshot is the purge point |
| A crash during a snapshot install leaves a conflicting tail | The snapshot and its tail are published by one rename, and entries of older leaders are left out |
| A slow snapshot build replaces a newer installed one | Both take one lock and compare log IDs under it |
| Entries read at start-up are only in the page cache | Start-up always writes and syncs a new file. Syncing the old one is not enough: after a failed fsync, Linux can mark lost pages clean |

The format cannot tell corruption from a torn tail, and does not try. The high-water mark does: a file that ends before
the mark is not validated. The test flips every bit of a file and truncates it at every offset; the mark rejects all of them.

Compaction starts when the entries outweigh the snapshot. openraft's policy counts entries, which here range from a
tick of about 40 bytes to an import of megabytes. The snapshot is written and synced outside the writer thread, which
then only copies the short tail.

## Evidence

`power_loss_at_every_disk_operation_keeps_acknowledged_writes` cuts the power before each disk operation of a
script with votes, appends, truncation, compaction, a conflicting snapshot and restarts. It checks four outcomes each
time: the rename survives or not, and half of the unsynced bytes or none. With either the file's or the directory's
fsync made a no-op, the same check fails. The disk in these tests is simulated; the real fsync calls are
behind the same trait.

With 131,000 rules and 3,000 operations/s, the largest data directory was 9 to 11 MB at each minute of a 12-minute run.
