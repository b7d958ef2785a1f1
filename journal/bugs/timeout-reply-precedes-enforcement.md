# A write was confirmed by a server that did not enforce it yet

- **Found by:** an independent check of clients' records.
- **Cause:** An agent holds a saved outcome until it has applied the batch, but returned it anyway at the 9 s timeout.
- **Fix:** It answers 503, and names the revision at which the write was saved. A retry with the same key gets the first outcome.
- **Cost:** A very large write over a slow link needs that retry.
- **Test:** `a_saved_write_is_not_confirmed_by_a_server_that_has_not_applied_it`.
