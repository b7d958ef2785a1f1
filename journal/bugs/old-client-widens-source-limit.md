# A client of 0.3.0 made a limit per source a total limit

- **Trigger.** `rule update ID --ttl 1h` with the older command line, or any program that reads a rule and writes back the keys that it knows.
- **Effect.** 100 pps per source became 100 pps for all sources together.
- **Cause.** `PUT` took an omitted `per_source` as false. The other new conditions are in the match, where that client refuses unknown keys.
- **Fix.** The agent refuses such an update. Keeping the old value instead would make the operation depend on the agent that a retry reaches.
- **Remains.** That client's `rule export` omits `per_source`. Another action name would prevent it, at the cost of a second name for a rate limit in every listing.
- **Test.** `update_that_omits_per_source_does_not_make_a_limit_total`.
