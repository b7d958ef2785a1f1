# A cleared override returned after 256 others

- **Found by** an independent check of recorded requests.
- **Symptom.** A server that had been down brought back `all`, or the override of one rule, on the whole site. Its old clear could also end an override that was set later.
- **Cause.** The oldest cleared register was evicted, and its sequence then started again at 0.
- **Fix.** Clears of `all` and `trust-disk` are evicted last. An evicted clear leaves its key's hash and its sequence on disk, from which the register is rebuilt when a peer offers the old override. A process never repeats the sequence of a set.
- **Cost and limits.** 16,384 evicted clears are kept, in about 200 kB. Bounded memory needs some limit. The returning server has its old override until it has exchanged registers with a peer.
- **Tests.** `server_that_missed_hundreds_of_clears_brings_no_override_back`, `server_with_an_old_clear_does_not_end_a_later_override`.
