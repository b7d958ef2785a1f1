# A saturated site raised `small_mtu`

- **Symptom.** At 75% loss and an MTU of 1,500, two of three servers raised `small_mtu`, and sent three times the datagrams for up to 512 rounds.
- **Cause.** Repeated requests for fragments in consecutive rounds were taken for a path that drops large datagrams.
- **Fix.** A round does not count while a receive queue of the site is full.
- **Test.** `loss_at_full_receive_queues_is_not_taken_for_a_small_mtu`.
