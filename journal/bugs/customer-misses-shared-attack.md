# A customer was told of no attack while its address was flooded

- **Symptom.** Two addresses in one /24 were flooded at once with one vector. With a token for one of them, `status` said "Attacks none", above the automatic rule that dropped the flood. That rule's evidence gave the rate of both floods together.
- **Cause.** The detector reports such floods as one attack on the /24, with a match for each address. A token saw only attacks whose whole victim lay in its prefixes. Evidence lost its victim, but not the victim's rates.
- **Fix.** An attack is included if one of its matches lies in the token's prefixes. The reply then has only those matches and their destination. Rates and packet counts of a wider victim are null, in a rule's evidence too.
- **Rejected.** Including every attack whose victim overlaps the prefixes. A third customer in the /24 would be told of an attack that sends it no packet.
- **Limits.** The status is that of the whole attack. An attack with no match, or with one match for the whole /24, stays hidden.
- **Tests.** `an_attack_on_several_customers_is_shown_to_each_without_the_others`, and the dashboard's test of a token with prefixes.
