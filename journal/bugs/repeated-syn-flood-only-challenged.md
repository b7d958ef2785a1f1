# A SYN flood that repeats one from a site's first second can pass (open)

- **Found by** simulator seed 84,008,977.
- **Symptom.** A flood of 0.5 s ended before its site could judge it. The same flood 7 s later got a challenge and drop rules that exclude its TTLs, and still passed after 3 s.
- **Cause.** Inferred from those rules: the first flood is in the baseline, and fitting cuts it out as a service.
- **Fix.** None tried.
- **Tests.** `known_bug_syn_flood_that_repeats_one_from_the_first_second_is_dropped`.
