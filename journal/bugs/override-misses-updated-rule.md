# An override missed an updated automatic rule, or its local copy

- **Found by** an independent check of a record of requests.
- **Symptom.** After `rule update --ttl`, an override of either ID left the other rule dropping.
- **Cause.** Overrides extended to overlapping rules by their origin, which the update changes.
- **Fix.** They also extend to and from an operator's rule with evidence. An update keeps the evidence while its match covers the previous one. A widened rule extends the override only at its victim.
- **Cost.** While such an override is set, a change of the overrides or a snapshot reads the header of every rule.
- **Test.** `override_disables_an_updated_automatic_rule_together_with_its_local_copy`.
