# A service with many IPv6 addresses was dropped beside its old prefix

- **Found by** an independent test of the change that caused it.
- **Symptom.** A /48 near the same service got a rule.
- **Cause.** `unused_destinations` looked for the service up to 4 prefix bits away.
- **Fix.** It looks only in the sibling prefix, and only if that has packets to new addresses too, as [a divided flood](flood-unused-addresses.md) does.
- **Cost and limits.** It hid [a flood at only the sibling prefix](flood-at-unused-ipv6-half.md).
- **Tests.** `new_service_with_an_ipv6_address_per_customer_gets_no_rule`.
