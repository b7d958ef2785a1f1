# The test of a rejoining replica failed its precondition

`leader_compacts_its_log_for_a_replica_that_rejoins` needs 256 KiB of log after the snapshot. At a load average of 70, it once had less. The inferred cause
is an election, after which the import is appended twice and the log is compacted. The test now imports up to three times before the same assertion.
An independent review chose that form.

Its final wait timed out once more, at a load average near 55. From reading, a compaction that was already running can satisfy the rejoin's request with an older snapshot, so the leader now checks the position and builds another. That cause was not confirmed.
