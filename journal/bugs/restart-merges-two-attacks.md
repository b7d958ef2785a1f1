# Without a webhook, a restart revived an ended attack

- **Found by** an independent test of the commands and reports.
- **Symptom.** Two floods of 6 s became one attack of 44 s.
- **Cause.** Only the delivery of a notification marked an end as final.
- **Fix.** Without a webhook, an end is final after 10 s.
- **Tests.** `restarted_server_without_a_webhook_does_not_revive_an_ended_attack`.
