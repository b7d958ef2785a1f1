# `confirm_broad` accepted IPv4-mapped addresses

- **Found by** a review of the fix for exports of 0.2.0.
- **Symptom.** A program that confirms all of its entries could save `::ffff:192.0.2.1`, which matches no IPv4 packet.
- **Cause.** That flag was reused to keep such rules of 0.2.0 in exports and updates.
- **Fix.** They have their own flag, `confirm_mapped`, which the commands set only for saved rules.
- **Cost and limits.** An agent of 0.2.0 refuses the flag, as a further test showed, so the commands then repeat the request without it.
- **Test.** `mapped_address_is_refused`.
