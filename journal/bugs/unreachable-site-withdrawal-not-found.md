# Withdrawal of a live local rule is not found

Found by an independent check of recorded requests and an independent test of the operator's procedures.

- Symptom: The withdrawal of a local rule got 404 if its site did not answer, or if a server of 0.1.0 or 0.2.0 held it. The log then kept the 404 under the idempotency key.
- Cause: A failed query counted as "no such rule", and 0.1.0 cannot list its local rules for a peer.
- Fix: A site that does not answer gives 503, which never reaches the log. Until `upgrade finish`, the agent also searches the servers' histories.
- Cost: While any site is down, an unknown local ID gets 503.
- Tests: `local_rule_is_not_found_only_if_every_site_has_answered`. `upgraded_agent_withdraws_a_local_rule_of_the_old_release`, in `.ci/upgrade`.

The same cause was reported as mixed-site-withdrawal-not-found.
