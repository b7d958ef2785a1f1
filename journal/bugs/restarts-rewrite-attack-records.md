# Restarts rewrite attack records

Found by an independent test of the commands and reports.

- Symptom: Restarts and partitions cancelled or repeated notifications, ended, narrowed or split attacks, and inflated their figures.
- Cause: A server sent its partial view to the site, which took the maximum of each value.
- Fix: A stored attack stays unchanged until a sync confirms it, copied attacks report no delivery, announced IDs win, and totals have a fixed offset. Discarding every stored attack of another site failed the test of version 1 records, so only ongoing ones are discarded.
- Cost: A minority of a site delays `attack_ended` by up to 5 minutes.
- Tests: The last six tests of `attacks/table/tests.rs`.
