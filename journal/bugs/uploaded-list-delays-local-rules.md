# A new flood passed while an uploaded list entered the filter

- **Found by** starting a flood every 2 s at a kernel filter, during the import of a million addresses on a busy 32-core VM.
- **Symptom.** The slowest flood passed for 3.0, 3.3 and 4.8 s in three runs.
- **Cause.** The commit of an upload also releases its parts. That setting made the batch mixed, so it was applied in one step that no local rule could overtake.
- **Fix.** Settings, which no filter holds, no longer make a batch of global rules mixed. The slowest flood then passed for 1.1, 2.2 and 2.3 s.
- **Cost.** In slices, the kernel's copy grows several times: the agent's status waited 8.4 s instead of 5.0 and 6.6 s. A local rule still waits for one slice, which can rebuild the index or that copy.
- **Test.** `release_of_uploaded_parts_does_not_make_a_batch_mixed`.
