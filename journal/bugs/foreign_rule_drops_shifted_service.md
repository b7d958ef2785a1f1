# Another site's rule dropped a service that had begun recently

- **Found by** an independent test of detection.
- **Symptom.** A service that was 30 s old lost all its packets to a foreign rule.
- **Cause.** The count leaves out the history since a match began to rise, so that a ramp is not its own baseline. It did so for foreign rules too.
- **Fix.** Those samples count if the returned examples show a popular port that the rule's flood does not have, or if they are over 3 s old and score as legitimate. The stored baseline includes unusual samples from 60 s on, instead of 10 minutes.
- **Cost and limits.** Counting them always was rejected: it would hold the rule of every ramp whose share at a site is too small to be scored. A recent service on the flood's own port needs 24 samples at the site.
- **Tests.** `foreign_rule_is_held_for_a_service_that_began_recently`.
