# A new service on a port range was dropped

- **Found by** an independent test of the detector's new signals.
- **Symptom.** A service on ports 7000 to 15000 got a rule, because another address had one on port 9987.
- **Cause.** That single port became the reference of the range, which gave `new_shape` and `out_of_range`.
- **Fix.** A known range needs samples on many of its ports.
- **Cost and limits.** None seen.
- **Tests.** `new_port_range_is_not_compared_with_a_single_port_inside_it`.
