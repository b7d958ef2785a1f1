# The new signals dropped clients, and hid a flood

- **Found by** an independent test of the change that added them.
- **Symptom.** A flood over ports 1 to 1023 passed. Seven legitimate workloads got rules: a new port range, NFS, new hosts of a known /16, one IPv6 address per customer, RTP with low sequence numbers, RADIUS from one port, and IPsec with many associations.
- **Cause.** Each signal asked too little of the baseline. Any 12 samples made a port range known, any host stood for its network, and any service showed which addresses are used.
- **Fix.** A range needs samples on many of its ports, all above 1023. `ttl_mismatch` needs the known hosts among the sources, and `unused_destinations` the service inside the flooded prefix. Clustered RTP numbers count only with contributing sources. IPsec, RADIUS and established packets are exempt, and reflected replies need 480 bytes. Later fragments lend their rate only to scattered ports, reflection or closed ports.
- **Cost and limits.** A fragmented flood at one open port again needs first fragments above the threshold.
- **Tests.** None in the project yet. The tester's scenarios ran once each, in virtual time.
