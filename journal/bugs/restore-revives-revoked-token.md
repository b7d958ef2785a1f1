# A restore revived a revoked token

- **Found by** an independent test of the operator's procedures.
- **Symptom.** It saved a rule, although a host that was revoked with it stayed revoked.
- **Cause.** A new epoch took only the revoked hosts from the agents.
- **Fix.** Agents also report their tokens, and one that most newer agents lack is revoked.
- **Cost and limits.** Version 2 of the revocations service. It needs running agents of this release.
- **Tests.** `restore_keeps_only_the_tokens_that_were_not_revoked_since`.
