# operator-rule-drops-one-way-stream

Found by an independent test of the operator's tools.

- Symptom: An operator's rule with `connection=unknown+new+closed` dropped 90% of an old one-way UDP stream.
- Cause: The fix of old-udp-flood-never-dropped limits such flows under automatic rules, and took every rule that matches `unknown` for one.
- Fix: The kernel's rows have a bit for rules that spare such flows without a limit. It exempts a packet only from those rules: before, an operator's rule also hid a slowly grown flood from an automatic one.
- Failed attempt: Inlining the budget check twice exceeded the stack limit of the verifier in Linux 6.1.
- Test: `one_way_flow_is_spared_only_if_it_preceded_the_flood`.
