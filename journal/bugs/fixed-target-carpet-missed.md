# Bots that each kept one destination and port passed

- **Found by** an independent test of the change that caused it.
- **Symptom.** A flood of 100 such bots over a /28 got no rule.
- **Cause.** Each bot looked like a small service, so the vector was divided.
- **Fix.** Neighboring ports show a service only if their sources differ.
- **Cost and limits.** None seen.
- **Tests.** `bots_that_each_keep_a_destination_and_port_are_no_services`.
