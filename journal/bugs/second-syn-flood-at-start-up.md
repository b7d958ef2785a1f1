# Two SYN floods in a site's first seconds got only a challenge

- **Found by** simulator seeds 82,011,850 and 83,016,267, once a challenge no longer counted as a drop.
- **Symptom.** The larger flood was challenged, and both passed for about 3 s.
- **Cause.** Without a baseline, the older flood's samples are in the history. Fitting cut its victim out as a service, so the match covered too little of the vector, and no verdict ever removed those samples.
- **Fix.** At start-up, the fit of a SYN flood with several victims ignores the SYNs that no common stack sends, at addresses that receive mostly SYNs. Challenging the omitted victim too was tried first, and fixed only one seed.
- **Tests.** The seeds, in `fixed_seeds_keep_every_promise`.
