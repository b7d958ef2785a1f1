# A wiped server enforced a held rule

- **Found by** an independent test of detection.
- **Symptom.** It dropped a service for up to 300 ms.
- **Cause.** Its empty history had no match, and it learned of holds only in the next status round.
- **Fix.** A server without a baseline holds foreign rules until a peer with one has listed the site's holds. Lists of over 512 take turns.
- **Cost and limits.** Such a server enforces foreign rules up to 1 s after its first round. Local rules are not delayed.
- **Tests.** `server_without_a_baseline_holds_foreign_rules_until_its_site_has_answered`.
