# An adoption had no effect after one with a fast clock

- **Found by** an independent test of the operator's procedures.
- **Symptom.** The command printed success, and every agent stayed diverged.
- **Cause.** An adoption's stamp was the agent's wall clock, and had to exceed the previous one.
- **Fix.** It is also above the agent's last stamp. A server that stays diverged answers 503.
- **Tests.** `log_is_adopted_again_after_an_adoption_with_a_fast_clock`.
