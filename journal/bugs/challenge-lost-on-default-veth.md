# challenge-lost-on-default-veth

Found by an independent test on real processes.

- Symptom: No challenge left a default veth.
- Cause: Its peer discards frames of native XDP.
- Fix: The filter moves to the slower generic hook when the driver counts only errors.
- Test: `veth_that_discards_challenges_gets_the_generic_hook`.
