# Do the regression tests fail without their fixes?

Most tests of the fixes after 0.2.0 were written after the fix. This check covers most of the worst bugs, and not the others.

## Method

- The tests of the commands ran against the executable of 0.2.0, with `FLOODDROP_TEST_BINARY`.
- For the others, a build disabled the key condition of one fix at a time, chosen by an environment variable. That shows that
  the test needs this condition, and not that it covers every part of the fix.

## Result

23 tests of the commands failed on 0.2.0 at the assertion for their bug. The tests for the allowlist, fragments, one-way flows, the challenge, overrides,
tokens, feeds, epochs, slow links, the history, the scorer and six fixes of the detector failed with their condition disabled, except these:

| test | result | change |
| --- | --- | --- |
| `no_saved_write_is_refused_as_overload_after_a_change_of_leader` | Passed with all three checks disabled | Rewritten. It now fails without the cached reply, and without the agent's check |
| `a_leader_that_has_not_replayed_its_log_gives_no_definite_refusal` | Passed without the replica's check, because the agent's hid that | It also sends requests that are no retransmission, and fails |
| `first_start_with_dozens_of_small_services_gets_no_rule` | Failed without the corroboration of signals, but passed without the division by destination | None. That division has its own unit test |
| `no_write_through_a_follower_fails_in_a_handover` | Failed without any repetition, and in 2 of 3 runs without the one for the race | None |
