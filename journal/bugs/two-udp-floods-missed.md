# Two UDP floods at one unused port passed

- **Found by** an independent test with generated workloads.
- **Symptom.** Datagrams of 1,428 and 1,052 bytes got no rule, although each flood alone does.
- **Cause.** Without a reference they were one vector, whose length was not constant.
- **Fix.** Up to three large lengths count as constant there, if they make up 98% of the vector and its senders have one stack.
- **Cost and limits.** It dropped [a new service with two lengths](two-length-service-dropped.md).
- **Tests.** `floods_of_two_large_lengths_at_an_unused_port_are_dropped`.
