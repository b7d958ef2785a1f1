# Three short floods gave a rule for all protected UDP

- **Found by** an independent test of a site.
- **Symptom.** The third rule was `protocol=udp` for a /15, and dropped a new service.
- **Cause.** A moving flood got the prefix that joins any three victims, less 4 bits.
- **Fix.** Unless the signature has a constant source port, length or payload, only victims in one /22 or /44 are joined, and the rule stays inside that.
- **Cost and limits.** Such a flood gets a new rule at each distant victim.
- **Tests.** `short_floods_at_distant_hosts_get_no_common_rule`.
