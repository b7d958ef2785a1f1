# Webhook retry changes its body

Found by a review of the changes.

- Symptom: A retry had the same `Idempotency-Key` and newer figures, which a strict receiver refuses.
- Cause: Each attempt read the attack again.
- Fix: A server repeats the figures of its first attempt.
- Tests: `retry_of_a_notification_repeats_its_body`.
