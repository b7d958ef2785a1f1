# A pause of a whole site splits an attack

A lead of an independent test of the reports, which repeated in 2 of 2 runs.

- Symptom: A site's only server was paused for 8 s during a flood. It recorded the attack's end, and 0.8 s later a start under a new ID.
- Cause: The detector ends what it has not observed for 3 s, even if it was not running.
- Fix: The attack table recognizes such an end by its age. As after a restart, it keeps the attack open for the detector to find again, unless a peer has its end or the next attack.
- Cost: After a pause, the end is recorded about 5 s later.
- Tests: `pause_of_the_whole_site_ends_an_attack_only_if_it_is_not_detected_again`. `server_that_is_paused_across_two_pulses_lists_both` covers the opposite mistake, which 3 runs on real processes did not show.
