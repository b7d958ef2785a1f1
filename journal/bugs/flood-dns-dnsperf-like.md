# Long queries from a few hosts passed

- **Found by** the held-out case `flood-dns-dnsperf-like`.
- **Symptom.** Ten hosts sent queries of 200 to 280 bytes at four times the threshold, and got only an alert.
- **Cause.** They kept their source ports, which excluded `flow_churn`.
- **Fix.** Resolvers change ports (RFC 5452), so a kept port does not excuse queries 1.5 times as long as the victim's longest. The rule names the hosts.
- **Cost and limits.** A load test with such queries above the threshold is dropped too, unless its hosts are allowlisted.
- **Tests.** `long_queries_from_a_few_hosts_that_keep_their_ports_are_dropped`.
