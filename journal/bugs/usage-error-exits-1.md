# An invalid setting exited with 1

- **Found by** an independent test of the commands and reports.
- **Symptom.** `policy set bogus=1` looked like a failed request.
- **Cause.** Its error was not a usage error.
- **Fix.** It exits with 2.
- **Tests.** `an_empty_term_or_an_invalid_setting_is_a_usage_error`.
