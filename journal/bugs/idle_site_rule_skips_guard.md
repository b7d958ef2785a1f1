# An idle site's rule was enforced unchecked

- **Found by** an independent test of detection.
- **Symptom.** A site with under 60 s of history dropped its own QUIC by the rule of a site without a baseline.
- **Cause.** The check was skipped, because a flood that runs at start-up is in every site's history.
- **Fix.** The matching samples are scored, and the site is asked if they look legitimate.
- **Cost and limits.** In that first minute, a server needs 24 matching samples.
- **Tests.** `rule_of_a_site_without_a_baseline_is_checked_against_a_short_history`.
