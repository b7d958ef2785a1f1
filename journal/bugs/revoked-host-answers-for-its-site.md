# A revoked host answered for its site

- **Found by:** an independent test of the operator's tools.
- **Cause:** Only inbound queries checked revocations.
- **Fix:** Polls and site queries leave out revoked agents.
- **Cost and limits:** A revocation restarts the polls.
- **Test:** `revoked_host_does_not_answer_for_its_site`.
