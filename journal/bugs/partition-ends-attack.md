# A cut-off server announced the end of its site's attack

- **Found by** an independent test of the connectors.
- **Symptom.** It posted `attack_ended` 24 s before the flood stopped, and the site then kept two IDs.
- **Cause.** A server without peers took the lease, and read their silence as the end.
- **Fix.** A minority of a site delays that notification, and rejoins the older ID.
- **Cost and limits.** A minority delays `attack_ended` by up to 5 minutes.
- **Tests.** `minority_of_a_site_announces_no_end`.
