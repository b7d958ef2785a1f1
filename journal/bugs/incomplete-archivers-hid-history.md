# Archivers that lacked changes hid the one that had them

**Trigger.** At a site of 9, three of the four archivers got empty disks after an import of 30,000 rules, or were down during one and returned through a snapshot.

**Effect.** On servers without any fault, a search for an imported rule returned no entry, with `has_omissions: false`. A second page skipped 150,149 revisions.
Release 0.3.0 found the entries on every such server.

**Cause.** A server counted only the changes that it had chosen to omit, so an archiver with a gap called its answer complete. The search ended after two such answers.

**Fix.**

- A snapshot that skips over 10,000 revisions is stored as an omission.
- An answer has omissions if its server's history starts after the asking server's first omission.
- A search compares all archivers. After two complete answers it waits only 500 ms for the others.

- Each revision that had no event, or whose entry could not be written, is stored as a gap. The history omits renewals, so an orderly stop stores its last revision.

**Limits.** After a crash, the last renewals count as a gap, although nothing is missing. A gap is not forgotten when its time has left the history.

**Tests.** `server_that_has_missed_one_change_does_not_claim_completeness`, `archiver_with_an_empty_disk_neither_hides_another_nor_claims_completeness` and `archiver_that_was_down_during_heavy_churn_passes_searches_on`, in `flooddrop-agent`.
