# A cleared override returns with the last upgraded server (open)

- **Found by** an independent test of the upgrade.
- **Symptom.** A site override was set on a server of each release, and cleared while the old one was down. It returned everywhere when that server was upgraded.
- **Cause.** The releases exchange no overrides, and a clear ends only the registers that it has seen.
- **Fix.** None exists under the rule that no clock orders overrides. The old server's file is the same, but for its wall-clock time, if it confirmed the override after the clear, while it was cut off. The releases share no round numbers. So any rule that ends the first override loses the second.
- **Cost and limits.** The changelog has the upgrade step.
- **Tests.** `known_bug_cleared_override_returns_with_an_upgraded_server`.
