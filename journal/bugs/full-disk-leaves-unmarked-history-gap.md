# A full disk left an unmarked gap in the history

- **Found by** an independent check of recorded requests.
- **Symptom.** 300 changes were missing.
- **Cause.** A failed write was only counted.
- **Fix.** A `snapshot` entry marks the loss once the disk works.
- **Tests.** `history_marks_the_entries_that_it_could_not_write`.
