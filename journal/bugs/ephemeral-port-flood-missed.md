# A flood over the ephemeral ports passed

- **Found by** an independent test with generated workloads.
- **Symptom.** UDP of random lengths to ports 32768 to 60999 got no rule.
- **Cause.** That range was too narrow for `port_scatter`.
- **Fix.** It gives 8 points if the senders have one stack and return to another port each time.
- **Cost and limits.** A relay may use as many ports, so the flood needs a second signal and a baseline.
- **Tests.** `flood_over_the_ephemeral_ports_is_dropped`.
