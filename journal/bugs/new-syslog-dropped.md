# New syslog senders were dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** 600 firewalls that sent from port 514 got a rule.
- **Cause.** Many new hosts on one reserved port were `reflection`.
- **Fix.** Payloads from `<0` to `<7` from that port are not.
- **Cost and limits.** The first attempt made them `stream_data` at any port, and floods with such payloads then passed.
- **Tests.** `every_scenario_file_passes` with `syslog-launch.toml`.
