# A slow restore reported a failure

- **Found by** an independent test of the operator's procedures.
- **Symptom.** `log restore` exited with 1, although the log ran with the backup's rules.
- **Cause.** The coordinator started another epoch 5 s into the install.
- **Fix.** A replica withholds its report while it receives a state.
- **Tests.** `no_epoch_starts_while_a_replica_receives_the_state_of_another`.
