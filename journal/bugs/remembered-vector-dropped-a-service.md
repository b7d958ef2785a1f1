# A remembered vector dropped another customer's new service

**Trigger.** Within 30 s of a new rule for a flood, a customer that is not attacked starts a service that fits the rule's shape.
A GRE tunnel service of 12 endpoints after a GRE botnet, or a resolver after DNS reflection without connection state, lost all its packets. 0.3.0 passes both.

**Cause.** The next destination inherited the first victim's score if six headers lay within the flood's ranges. But that score rested on
thousands of senders, or on large replies, and ranges show neither.

**Fix.** The headers must have the flood's share of packets that are reflected or have no connection. Unless most are evidence by themselves,
they are scored too, without the penalty for a small sample.

**Cost,** in virtual time at one seed: `many-customers-pass` leaks 12.5 million packets instead of 8.5 million, and 17.6 instead of 11.8 without connection state.
Pulses that hop between customers leak 2.5 million instead of 2.3.

**Tests.** The scenarios `tunnel-after-gre-flood` and `resolver-after-dns-reflection`.
