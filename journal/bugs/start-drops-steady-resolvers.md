# A first start dropped steady resolvers

- **Found by** an independent test of `protect` on a name server.
- **Symptom.** 300 resolvers with a constant load above the threshold each got a rule within 2 s.
- **Cause.** They use a new port for each query, and without a baseline all were new. `flow_churn` needed no baseline.
- **Fix.** For DNS queries, it now needs a baseline, an onset or a generated field. The busiest sources are a vector of their own, or one steady resolver among them would hide the onset.
- **Cost and limits.** Varied queries from a few hosts that already flood when a site first starts become its baseline, since steady resolvers have the same samples: `known_bug_varied_queries_that_flood_from_a_sites_start_are_dropped`. So can those that 150 hosts begin in its first 3 s.
- **Tests.** `every_scenario_file_passes` with `steady-resolvers-at-start-up.toml`.
