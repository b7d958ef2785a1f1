# A slow transfer between replicas restarted forever

- **Found by:** independent tests over slow links.
- **Cause:** Appends, snapshots and exports had fixed timeouts.
- **Fix:** The receiver sends a progress notice each second, which restarts the timeout. A message may be as large as a stored snapshot.
- **Cost and limits:** Peers of earlier releases send no notices.
- **Test:** `bulk_request_outlasts_its_timeout_only_with_progress_notices` and `receiver_reports_the_progress_of_an_incomplete_message`.
