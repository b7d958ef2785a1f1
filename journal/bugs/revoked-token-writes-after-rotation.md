# A revoked secret wrote after its name was reused

- **Found by** an independent test of the log.
- **Symptom.** Its queued writes were saved at revisions after the revocation.
- **Cause.** The state machine found a token by its name alone.
- **Fix.** At level 3 it compares the secret's hash.
- **Tests.** `a_revoked_secret_writes_nothing_once_its_name_is_reused`.
