# A flood over the ports of one service passed

- **Found by** an independent test of the detector, which saw a rule per port and a leak of 5%.
- **Symptom.** In a reconstruction with 16 game ports, a flood that its lengths separate got no rule at all.
- **Cause.** If no port stood out, the vector had scattered ports, and so no reference and no `new_shape`.
- **Fix.** A run or range of ports that the baseline knows is one service (`port_ranges.rs`).
- **Cost and limits.** From 5,000 bots it missed the target of 250 ms in half of the seeds, and met the 3 s in all.
- **Tests.** `flood_over_the_port_range_of_a_service_gets_one_rule`.
