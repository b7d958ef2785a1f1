# `run` ignored floods that exceed the threshold together

- **Found by** an independent test of robustness.
- **Symptom.** Six passing flows of 0.9 times the threshold at one address gave PASS.
- **Cause.** Each flow was compared with the threshold alone.
- **Fix.** The passing flows of each victim are summed on each server, and may exceed the site's threshold for 3 s.
- **Cost and limits.** A flow counts only after its ramp.
- **Tests.** `small_floods_at_one_victim_must_be_dropped_together`.
