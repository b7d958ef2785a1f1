# An override of one address's rule disabled a rule for a /22

- **Found by** an independent test of a site.
- **Symptom.** Carpet bombing passed at every address.
- **Cause.** An override disables each automatic rule that overlaps its match, as a whole.
- **Fix.** Local rules are split at the destinations of site overrides, when they are decided, copied or renewed.
- **Cost and limits.** A server's own override still disables the whole rule there, because all servers of a site must hold the same rules.
- **Tests.** `site_override_of_one_address_disables_only_that_part_of_a_wider_rule`.
