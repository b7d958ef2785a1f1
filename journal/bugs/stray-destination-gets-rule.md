# An address without a flood got a rule

- **Found by** a sweep of generated cases in virtual time.
- **Symptom.** A flood's rule was also made for a second address (`floods --sites 1 --seed 500127`).
- **Cause.** Two of the vector's first headers were unrelated packets to that address.
- **Fix.** A host whose headers all lie outside the fitted match is left out.
- **Cost and limits.** None seen.
- **Tests.** `address_with_two_unrelated_headers_in_a_vector_gets_no_rule`.
