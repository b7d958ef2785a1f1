# Fragmented IKE messages were dropped

- **Found by** an independent test on processes, once. Its scenario is lost, so 12 variants were written from its description: 0.5 to 1.5 Mpps of first fragments from 10,000 known clients, at port 500 or 4500, new or established.
- **Symptom.** At port 4500, 20 of 30 runs without connection state got a drop rule. Port 500 got none.
- **Cause.** The four zero bytes that mark IKE at that port counted as a generated constant. With `new_shape`, the score was within a point of a flood's, so the sample decided.
- **Fix.** That marker gives no points in a first fragment. 0 of 30 runs then get a rule.
- **Open.** With connection state, the surge is still dropped if each message opens a flow and nothing continues in a session, which is how a flood looks (`known_bug_fragmented_ike_without_sessions_gets_no_rule`).
- **Tests.** `every_scenario_file_passes` with `fragmented-ike.toml`.
