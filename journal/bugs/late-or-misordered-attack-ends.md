# Late or misordered ends of attacks

Found by an independent test of the connectors.

- Symptom: After a downtime of 15 minutes, `attack_ended` was discarded with no attempt. A delayed end was overtaken by the victim's next attack. Without a webhook, a restarted server revived an ended attack.
- Cause: The age alone discarded a notification, the delay ignored later attacks, and only a delivery marked an end as final.
- Fix: An end gets one attempt at any age, and the victim's next attack releases it. Without a webhook, an end is final after 10 s.
- Cost: A server that returns after 15 minutes may repeat an end.
- Tests: `end_at_a_minority_precedes_the_next_attack_on_its_victim`, `restarted_server_without_a_webhook_does_not_revive_an_ended_attack`. The late attempt has none.
