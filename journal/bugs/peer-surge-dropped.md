# A surge of peer-to-peer traffic was dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** Datagrams to 200 ports of one address got a rule.
- **Cause.** Those ports spanned enough for `port_scatter`, and a popular source port looked like `reflection`.
- **Fix.** Neither counts if hosts with several stacks share high ports far more often than random ones would.
- **Cost and limits.** It hid [reflection at a list of ports](reflection-at-few-ports-missed.md).
- **Tests.** `peers_of_a_few_hundred_ports_get_no_rule`.
