# A restarted server fetched a withdrawn local rule from a lagging peer

- **Found by** simulator seed 40,024,521. The manual had conceded it for a lost file of ended IDs.
- **Symptom.** A server that was killed between storing a withdrawal and storing the ended ID enforced that ID again.
- **Cause.** Once the suppression had run out, only that file kept a server from adopting the rule of a peer that lacked the withdrawal.
- **Fix.** A server adopts no rule from a peer that is behind the revision which its earlier process can have applied: its mark, or after a reboot the site's newest. Refusing alone would let a running flood pass if the peers cannot catch up, so after 1 s such a rule gets a successor with a new ID.
- **Cost and limits.** Up to 1 s without the local rules, if every peer lags. If the mark is lost too and no peer has the withdrawal, the server has no trace of it (`limits-log.md`, first case).
- **Tests.** `server_that_lost_its_ended_ids_fetches_no_withdrawn_rule_from_a_lagging_peer`, and the seed.
