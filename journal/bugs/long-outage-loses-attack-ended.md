# An end was discarded after a long downtime

- **Found by** an independent test of the commands and reports.
- **Symptom.** A site's only server returned after 16 minutes, and never sent `attack_ended`.
- **Cause.** The age alone discarded a notification.
- **Fix.** An end gets one attempt at any age.
- **Cost and limits.** A server that returns after 15 minutes may repeat an end.
- **Tests.** `end_is_announced_after_a_downtime_that_exceeds_the_delivery_timeout`.
