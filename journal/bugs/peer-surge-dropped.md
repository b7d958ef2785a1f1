# A surge of peer-to-peer traffic was dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** Datagrams to 200 ports of one address got a rule.
- **Cause.** Those ports spanned enough for `port_scatter`, and a popular source port looked like `reflection`.
- **Fix.** Neither counts if hosts with several stacks share high ports far more often than random ones would.
- **Cost and limits.** A flood from several stacks at such a list of ports needs other evidence.
- **Tests.** `peers_of_a_few_hundred_ports_get_no_rule`.
