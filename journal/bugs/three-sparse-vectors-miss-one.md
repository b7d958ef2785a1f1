# Of three sparse vectors, one passed, and a rule dropped every SYN with ECN

- **Found by** `floods --spread --seed 12`: three floods at one address, each with 50 samples a second at a site. 0.3.0 has the same three faults, but passes this seed.
- **Symptom.** The UDP flood got no rule. 10% of one stack's SYNs were dropped.
- **Causes and fixes.**
  1. The flood's constant payload looks like RTP. Only a prefix that *all* headers shared ruled out streams, so two DNS replies among 41 headers cost the vector 13 points. Now 85% of the senders suffice.
  2. One site mined it without such headers. The aggregator took that match for a variant of the fragments' match and discarded it, although a later fragment has no payload prefix. They are now separate vectors.
  3. A few SYNs of clients were among the SYN flood's headers. A list of flags gave their value a rule, whose overlap was under 1% of all SYNs and so was tolerated. A list now omits a value with under 24 headers that the clients have too, if 80% of the flood remains.
- **Wrong guess.** Comparing a value's share of the flood with its share of the clients' samples changed nothing here. Shared headers favor rare values, so the clients' own are overrepresented in them.
- **Tests.** `few_unrelated_headers_do_not_turn_one_repeated_rtp_header_into_streams`, `later_fragments_are_no_variant_of_a_match_with_transport_fields`, `list_omits_a_value_that_only_the_clients_have_added`, and that seed.
