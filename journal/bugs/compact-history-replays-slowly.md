# A reconnecting agent replayed over a million changes

- **Symptom.** After a partition in which a feed of 80,000 addresses was replaced eight times, an agent replayed every change (4 s, dev profile) and overflowed its events. Release 0.3.0 sent a snapshot.
- **Cause.** The history is bounded by bytes, and a bulk entry encodes a change in a few.
- **Fix.** A change counts as at least 16 bytes, so a replica keeps at most 786,000 and a relay 262,000. The same agent then gets a snapshot.
- **Test.** `history_of_compact_batches_is_bounded_by_its_changes`.
