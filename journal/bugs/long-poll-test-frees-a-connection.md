# The test of a withdrawal beside long polls failed on a busy machine

- **Found by:** running the tests at load averages of 50 to 70.
- **Symptom:** `rule add` succeeded after the 700th poll had got 429, with no earlier event.
- **Cause (inferred):** Another client's connection held one of the 512 slots while the polls were opened, and then closed or became evictable. The polls also end at any event, and after 30 s.
- **Fix:** The test opens polls until 512 are waiting. It repeats its setup only if that took over 10 s, or a foreign event ended them.
- **Test:** `a_rule_is_withdrawn_while_long_polls_hold_every_ordinary_connection`.
