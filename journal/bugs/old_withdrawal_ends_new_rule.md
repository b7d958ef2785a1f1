# A replayed withdrawal ended a later local rule

- **Found by** an independent test of detection.
- **Symptom.** A restarted server made its whole site pass a flood for about 70 ms.
- **Cause.** It fetched the new rule, replayed the old suppression, and its tombstone bound its peers.
- **Fix.** A local rule carries the log position at which it was decided. An earlier change ends it only on the server that replays it, which later fetches a successor. The first attempt kept the rule on that server too. The simulator's P2 check refused that at seed 400002, because the server enforced a rule that its own state suppressed.
- **Cost and limits.** The repair message has the position, and the rule can get a new ID.
- **Tests.** `replayed_withdrawal_does_not_end_a_later_local_rule`.
