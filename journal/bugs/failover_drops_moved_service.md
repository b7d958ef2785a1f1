# A crashed server's service was dropped at its peers

- **Found by** an independent test of a site.
- **Symptom.** A media relay at one server got a global rule 0.1 s after that server was killed.
- **Cause.** The baseline was the sum of the answering servers' histories.
- **Fix.** Every server also keeps a sample of the ordinary headers that the site shares anyway. Traffic that is steady in its oldest part, and that the histories lack, is no flood or excess until it triples.
- **Cost and limits.** Up to 4,096 more headers in memory, which are not stored. The service needs six samples in that part, so about 0.5% of the site's packets once the history is 30 minutes old (computed).
- **Tests.** `service_of_a_lost_server_is_normal_at_the_others`.
