# An empty scope meant everything

- **Found by** an independent test that followed public reports of other products.
- **Symptom.** `"prefixes": []` gave an unconfined token, `"sites": []` a rule for every site, and an empty term a wider rule.
- **Cause.** An empty value read as an omitted one.
- **Fix.** Each is refused.
- **Cost and limits.** That also refuses an unconfined `token create` of release 0.2.0.
- **Tests.** `an_empty_scope_is_refused`, `an_empty_term_or_an_invalid_setting_is_a_usage_error`.
