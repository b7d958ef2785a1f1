# Expired tokens filled their table

- **Found by** an independent test of robustness.
- **Symptom.** After 4,096 names, no token could be created.
- **Cause.** Nothing removed an expired one.
- **Fix.** At level 3, one gives way in a full table.
- **Tests.** `an_expired_token_gives_way_in_a_full_table`.
