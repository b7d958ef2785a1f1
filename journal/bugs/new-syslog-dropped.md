# New syslog senders were dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** 600 firewalls that sent from port 514 got a rule.
- **Cause.** Many new hosts on one reserved port were `reflection`.
- **Fix.** Payloads from `<0` to `<7` are `stream_data`.
- **Cost and limits.** The first attempt also matched the `<?` of WS-Discovery, whose reflection then passed.
- **Tests.** `every_scenario_file_passes` with `syslog-launch.toml`.
