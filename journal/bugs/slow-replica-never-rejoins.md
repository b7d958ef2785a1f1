# A replica behind a slow link did not rejoin

- **Found by:** an independent check of clients' records.
- **Symptom:** At 0.3 Mbit/s it was not ready after 331 s and 12 MB, with a snapshot of 7 MB.
- **Cause:** Fixed timeouts restarted the transfer (`slow-link-import-stalls-log.md`), but the symptom outlasted that fix. By reading, a learner also copies the entries after the snapshot, which may be as large again.
- **Fix:** Before it admits a learner, the leader builds a new snapshot if those entries are over an eighth of the last one.
- **Cost:** An admission waits up to 0.8 s longer.
- **Test:** `leader_compacts_its_log_for_a_replica_that_rejoins`.
