# A partition lost the retraction of a rule

- **Found by:** cutting off a site for 3 s as its flood ended. Every site then refused the service's new clients for the rule's TTL.
- **Cause:** The site retracted only while its local rule lived, which was 1.1 s.
- **Fix:** Each server queues the retraction until the global rule's version changes.
- **Cost and limits:** The queue is in memory, so the rule lasts for its TTL if the whole site stops.
- **Test:** `site_that_is_cut_off_when_its_flood_ends_retracts_the_rule_on_reconnection`.
