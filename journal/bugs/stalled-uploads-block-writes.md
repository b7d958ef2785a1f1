# Stalled uploads blocked a change of the policy

- **Found by** an independent test of the commands and reports.
- **Symptom.** With four stalled uploads, `policy set mode=observe` timed out, and was saved later.
- **Cause.** They held every permit for large bodies.
- **Fix.** The policy has its own permits, and a stalled upload gives way after 3 s.
- **Cost and limits.** A large body that waits 8 s gets a 429.
- **Tests.** `stalled_uploads_block_neither_the_policy_nor_another_upload`.
