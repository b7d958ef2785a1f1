# A cleared override returns with the last upgraded server (open)

- **Found by** an independent test of the upgrade.
- **Symptom.** A site override was set on a server of each release, and cleared while the old one was down. It returned everywhere when that server was upgraded.
- **Cause.** The releases exchange no overrides, and a clear ends only the registers that it has seen.
- **Fix.** None tried. Ending unseen registers would lose a confirmed override instead.
- **Cost and limits.** The changelog has the upgrade step.
- **Tests.** None yet.
