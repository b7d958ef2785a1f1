# A cleared override returned with the last upgraded server

- **Found by** an independent test of the upgrade.
- **Symptom.** A site override was set on a server of each release, and cleared while the old one was down. It returned everywhere when that server was upgraded.
- **Cause.** The releases exchanged no overrides, and a clear ends only the registers that it has seen.
- **Fix.** The server that takes a site override fetches the old release's registers after 1, 8, 30 and 120 s (`reimaging-upgrade-loses-site-override.md`), so a later clear ends both.
- **Cost and limits.** Each fetch looks like a crash to the old servers, so they are not polled. An override of theirs that no fetch has seen is concurrent with the clear, and stays in force: only the wall clock could tell it from one that was confirmed after the clear.
- **Tests.** `cleared_override_does_not_return_with_an_upgraded_server`, in `.ci/upgrade`. `known_bug_cleared_override_returns_with_an_upgraded_server` shows the unseen override.
