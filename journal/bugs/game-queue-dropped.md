# The keepalives of new players were dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** Datagrams of 44 to 48 bytes got a rule at a game whose usual ones have 50 or more.
- **Cause.** `new_shape` and `out_of_range` suffice together, however near the range the lengths are.
- **Fix.** UDP from senders with several stacks may be 20 bytes shorter than the range.
- **Cost and limits.** Without connection state, bots with several stacks and such lengths get only an alert.
- **Tests.** `keepalives_of_new_players_get_no_rule`.
