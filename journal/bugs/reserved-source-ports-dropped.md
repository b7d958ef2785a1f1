# A rule covered source ports that its flood never used

- **Found by** an independent test with generated workloads.
- **Symptom.** Beside a cut for port 443, a rule for source ports 0 to 442 dropped 17% of the victim's DNS replies.
- **Cause.** The estimated range of a few dozen samples reached below port 1024.
- **Fix.** It does so only if such a port was sampled.
- **Cost and limits.** A flood from all ports may pass that part until it is mined again.
- **Tests.** `flood_has_reserved_source_ports_only_if_they_were_sampled`.
