# second-site-gets-no-fleet-detection

Found by an independent test of the operator's tools.

- Symptom: After a second site was added, a flood above `fleet_threshold_pps` passed until the first site's agents restarted.
- Cause: Agents read the aggregators once, and a fleet of one site has no exchange.
- Fix: A thread checks `directory.json` each second, and the node adopts the new layout.
- Test: `site_that_ran_alone_joins_the_exchange_without_a_restart`.
