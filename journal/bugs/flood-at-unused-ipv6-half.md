# A flood at the unused half of a service's network passed

- **Found by** a review of the change that caused it.
- **Symptom.** Copies of clients' packets to random addresses of the /45 beside a service got no rule.
- **Cause.** [The sibling prefix](adjacent-ipv6-service-dropped.md) was a reference only if it was flooded too.
- **Fix.** It also is if neither the sources nor the destinations repeat, and the sources are outside the clients' /8 networks. Without that condition, a service with 3 million clients was dropped when it moved.
- **Cost and limits.** It takes about 570 headers to show that. From the clients' networks, or further from the service, this is a flood of copies at an unused port; see [the limits](limits-score.md).
- **Tests.** `flood_at_the_unused_half_of_a_services_network_is_dropped`.
