# A trace log had the webhook's URL

- **Found by** an independent test of the connectors.
- **Symptom.** With `RUST_LOG=trace`, the log had its path and query.
- **Cause.** The HTTP client stops redacting at that level.
- **Fix.** Its records are limited to `debug`.
- **Tests.** `a_trace_log_omits_the_url_of_the_webhook`.
