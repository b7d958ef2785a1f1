# restart-ends-closed-ports

Found by the test `flood_stays_dropped_while_the_agent_restarts`, which failed now and then.

- Symptom: A flood under a rule for `closed` packets passed for about 1 s after a restart.
- Cause: The fix of open-udp-port-classified-closed ends the confirmation of closed ports when few of their packets are dropped. A new process measured that time from the host's boot, and so ended the inherited confirmation unless its first batch had 8 such samples.
- Fix: The time starts at the first review, and reviews start once the process has its own filter.
- Test: `confirmation_of_the_previous_process_lasts_until_it_could_have_been_renewed`.
