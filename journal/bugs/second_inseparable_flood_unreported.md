# A crowd hid an inseparable flood

- **Found by** an independent test of detection.
- **Symptom.** Beside a crowd, 9 times the threshold got no attack and no limit.
- **Cause.** The crowd's unusual headers displaced the ordinary ones, among which suspects are found.
- **Fix.** If the site shares fewer than 64 ordinary headers a second, the miner also searches 512 of its own samples.
- **Cost and limits.** No bytes on the wire. A flood at one server is found when that server is the miner.
- **Tests.** `inseparable_flood_is_reported_beside_a_crowd`.
