# An outage before a withdrawal counted toward its suppression

- **Found by** simulator seed 40,017,594.
- **Symptom.** A withdrawal just after an outage of the log was undone by a new local rule 5 ms later.
- **Cause.** A server without a recent tick added the time since its last tick to log time, although the withdrawal's batch had already advanced that time.
- **Fix.** It counts from the last tick, batch or snapshot.
- **Cost.** A suppression that a cut-off server fetches from a peer can end late there, by the age of the peer's state.
- **Tests.** `outage_before_a_withdrawal_does_not_count_toward_its_suppression`, and the seed.
