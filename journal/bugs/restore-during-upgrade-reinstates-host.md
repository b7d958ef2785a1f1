# A restore with old or stopped agents revived revoked access

- **Found by:** an independent test of the operator's tools.
- **Cause:** A restore asks the agents for their revocations. Release 0.1.0 cannot answer, 0.2.0 omits its tokens, and a failed query counted as "none".
- **Fix:** `log restore` says when no agent of this release answered. `adopt-log` reads the diverged agent's revocations and tokens through the API that all releases have, and revokes again what the adoption would permit.
- **Cost and limits:** In that case the access is valid at servers that follow the restored log until `adopt-log`, so the bug is only partly fixed: the original case still sees the host connected just after the command, although it is listed as revoked. A token that was created, or a host reinstated, between the restore and the adoption is revoked too; the command prints each. `POST /v1/log/adopt` alone does none of this.
- **Tests:** `access_that_the_diverged_agent_refused_is_revoked_again`, `backup_of_the_second_release_is_restored_whole`.
