# Slow reads delayed an override

- **Found by** an independent test of the commands and reports.
- **Symptom.** It took 7.9 s beside 660 reads that waited for a paused site.
- **Cause.** They could take every reserved connection.
- **Fix.** Slow requests get 32 of them.
- **Tests.** `slow_requests_take_only_a_part_of_the_reserved_connections`.
