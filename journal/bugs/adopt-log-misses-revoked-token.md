# `adopt-log` left a revoked token valid

- **Found by** an independent test of the log.
- **Symptom.** In 7 of 8 adoptions, the token could write again.
- **Cause.** Its second listing came from the cache that its first had filled.
- **Fix.** An adoption invalidates that cache.
- **Tests.** `tokens_are_those_of_the_restored_log_by_the_reply_to_its_adoption`.
