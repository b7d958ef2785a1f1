# allowlist-feed-gap

Found by an independent test on real processes.

- Symptom: Replacing a large allowlist feed dropped allowlisted packets.
- Cause: An early slice removed entries that a later one replaced.
- Fix: Such a batch is atomic, so a local rule waits for all of it.
- Test: `batch_that_ends_or_replaces_an_allowlist_entry_is_atomic`.

The same cause was reported as feed-removal-drops-allowlisted.
