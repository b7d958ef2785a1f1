# An old `trust-disk` override applied to later processes

- **Found by** an independent test of the log.
- **Symptom.** Two servers that booted with old disks, after the override was set, enforced a withdrawn rule.
- **Cause.** The override's round was compared with the first round of the process. Rounds of servers that have not met have unrelated origins.
- **Fix.** A server passes on the age of the write, on monotonic clocks. The override applies only to a process that is older than that. The age is not stored.
- **Cost and limits.** If the server that took the request restarts before a peer has fetched it, the operator must set it again.
- **Tests.** `stored_trust_disk_override_does_not_apply_to_later_processes`.
