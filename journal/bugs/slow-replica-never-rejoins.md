# A replica behind a slow link did not rejoin

- **Found by:** an independent check of clients' records.
- **Symptom:** At 0.3 Mbit/s it was not ready after 331 s and 12 MB, with a snapshot of 7 MB.
- **Cause:** Fixed timeouts restarted the transfer (`slow-link-import-stalls-log.md`), but the symptom outlasted that fix. By reading, a learner also copies the entries after the snapshot, which may be as large again. The sockets' counters then showed that the snapshot got only 23 of the link's 37 kB/s. Heartbeats, polls and join requests, each ten times a second, took the rest.
- **Fix:** Before it admits a learner, the leader builds a new snapshot if those entries are over an eighth of the last one. A learner without a snapshot asks to join once a second, and polls twice a second. It was then ready after 295 s and 11 MB, in one run; the other replicas' polls and heartbeats remain.
- **Cost:** An admission waits up to 0.8 s longer.
- **Test:** `leader_compacts_its_log_for_a_replica_that_rejoins`. No test counts the polls.
