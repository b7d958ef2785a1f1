# A service with one IPv6 address per customer was dropped

- **Found by** an independent test of the detector's new signals.
- **Symptom.** DNS to 20,000 addresses, and QUIC to a NAT64 prefix, got rules when they moved to a site.
- **Cause.** `unused_destinations` compared them with any service of the site.
- **Fix.** It needs the same service in or beside the flooded prefix.
- **Cost and limits.** The first form required it inside, which let [a flood](flood-unused-addresses.md) pass.
- **Tests.** `new_service_with_an_ipv6_address_per_customer_gets_no_rule`.
