# A starting server cancelled its site's notifications

- **Found by** an independent test of the connectors.
- **Symptom.** While the receiver answered 503, a server that had missed the attack started. All retries stopped, and nothing counted the loss.
- **Cause.** It marked each attack that it copied as delivered, and its peers took the maximum of that state.
- **Fix.** A copied attack reports no delivery.
- **Tests.** `copied_attack_cancels_no_notification_of_a_peer`.
