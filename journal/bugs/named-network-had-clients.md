# A list of 800 reflectors gained a /12 that held the victim's own servers

- **Found by** reflected SYN-ACKs at proxies without connection state, which only their sources separate. 0.3.0 dropped little of that flood.
- **Symptom.** 4 of 24 seeds lost 5 to 25% of the requested SYN-ACKs.
- **Cause.** The reflectors that had not yet repeated looked like a network, whose few baseline samples were within the victim's budget.
- **Fix.** If most of a flood comes from named hosts, a network that has sent the victim other traffic is not named. Those 4 seeds have no collateral now.
- **Limits.** The list still takes 4 to 6 s. One seed's baseline has so few SYN-ACKs that all of them are dropped, as in 0.3.0.
- **Test.** `network_with_clients_is_not_named_beside_a_list_of_hosts`.

**Correction.** A real /24 with 40% of a flood and a few clients was not named either, and the flood missed its deadline in 4 of 6 seeds instead of 2. A network with a fifth of the flood is now kept. With a /16 in its place, 5 of 6 seeds still miss it, against 2 before the fix and 1 in 0.3.0. That was not traced.
