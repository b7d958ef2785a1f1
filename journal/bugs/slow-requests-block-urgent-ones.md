# Slow requests block urgent ones

Found by an independent test of the commands and reports.

- Symptom: Stalled uploads blocked a policy change, and slow reads delayed an override.
- Cause: They could take every permit for large bodies, and every reserved connection.
- Fix: The policy has its own permits, a stalled upload gives way after 3 s, and slow requests get 32 reserved connections.
- Cost: A large body that waits 8 s gets a 429.
- Tests: `stalled_uploads_block_neither_the_policy_nor_another_upload`, `slow_requests_take_only_a_part_of_the_reserved_connections`.
