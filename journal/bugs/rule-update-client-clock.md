# `rule update` took the expiry from the client's clock

- **Found by** an independent test of the commands and reports.
- **Symptom.** With a clock 2 h ahead, an allowlist entry expired after a second.
- **Cause.** The command derived `ttl_s` from its own clock.
- **Fix.** It sends `keep_expiry`.
- **Tests.** `simultaneous_updates_keep_each_other_and_the_expiry`.
