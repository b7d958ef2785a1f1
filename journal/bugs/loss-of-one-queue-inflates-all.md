# The loss of one queue inflated every sample of its server

- **Symptom.** While one interface or receive queue overflowed, steady traffic on the others was measured at up to 100 times its rate. That gave a false attack, and a local rule for a flood below the threshold.
- **Cause.** Devices count their loss as a whole, and one factor scaled all weights.
- **Fix.** A sample carries its interface and queue. A device's loss goes to the queues within two standard deviations of its busiest, since a queue overflows when its processor is fully busy. The sum of the weights is unchanged.
- **Not chosen.** Per-queue counters have a different name in each driver, and the `netdev` queue statistics need Linux 6.9. `time_squeeze` of `softnet_stat` also rises without loss. Neither was measured.
- **Limit.** If only a slower queue overflows, the busiest queue's traffic is overstated. Rules that rest on the estimate therefore still stay at their site. Several queues of one device are tested only with computed samples.
- **Tests.** `only_the_samples_of_the_overflowing_interface_stand_for_its_loss`, and those of `loss_attribution.rs`.
