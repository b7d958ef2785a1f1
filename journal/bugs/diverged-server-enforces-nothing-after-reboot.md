# A diverged server enforced nothing after a reboot

- **Found by:** an independent test of the operator's tools.
- **Cause:** The reboot rule needs the state of every peer that answers, and a diverged server can never fetch that of a peer which follows the restored log.
- **Fix:** Once the log has told it that it has diverged, it leaves those peers out. They do not count toward its quorum either.
- **Limit:** Without the log it cannot tell such a peer from one that is ahead, and waits.
- **Test:** `diverged_server_ignores_only_the_peers_that_follow_the_restored_log`.
