# A restore with old, stopped or cut-off agents revived revoked access

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A host that was revoked after the backup followed the restored log.
- **Cause:** A restore asks the agents for their revocations, once. Release 0.1.0 cannot answer, 0.2.0 omits its tokens, and a failed query counted as "none". Agents that had been cut off outvoted those that had the revocation.
- **Fix:** The replica reads the history of an earlier release's agent instead. Two agents confirm a revocation if no later state contradicts them. While a subscriber is diverged, the leader asks again and commits what it learns, so this also works with the bare `POST /v1/log/adopt`. `log restore` prints what it kept, what only one agent reported, and whether nobody answered.
- **Failed attempt:** Only revoking again in `adopt-log`. The host was served until then. That step remains, for a revocation that a single agent holds.
- **Rejected:** Believing one agent, which would let a compromised one revoke the whole fleet. Revoking every token when nobody answers, which loses data in each recovery from a fleet-wide power loss.
- **Cost and limits:** While no agent that holds a revocation runs, nothing that runs can know it. A host that is reinstated before `adopt-log` is revoked again. An earlier release's history omits what it received in a snapshot, and is read only at the restore itself.
- **Tests:** `history_of_an_earlier_release_gives_the_revocations_after_the_backup`, `agents_that_were_cut_off_do_not_outvote_two_that_have_a_revocation`, `leader_repeats_the_revocations_of_an_agent_that_the_restore_did_not_reach`, `access_that_the_diverged_agent_refused_is_revoked_again`.
