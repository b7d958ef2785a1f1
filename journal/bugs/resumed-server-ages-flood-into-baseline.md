# A resumed server took a flood's first samples for its baseline

- **Found by** simulator seed 72,075,279.
- **Symptom.** NTP reflection was refused for its collateral for 3.1 s.
- **Cause.** A suspended server samples for up to a round before it learns how long it was suspended. The correction then aged those samples too.
- **Fix.** The correction first removes the last second from the history.
- **Cost and limits.** That second is missing from the baseline.
- **Tests.** `first_samples_of_a_resumed_server_do_not_enter_the_baseline`, and the seed.
