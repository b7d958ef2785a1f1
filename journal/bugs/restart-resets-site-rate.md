# A restart or late servers gave the site a wrong normal rate

- **Found by** an independent check of recorded requests (restart-makes-flood-the-baseline, site-restart-reports-false-attack), and an independent test of a site (staggered_first_traffic_false_attack).
- **Symptom.** After a restart, a flood was normal traffic, or normal traffic was an attack. So it was at a new site whose servers got traffic 3 s apart.
- **Cause.** A round without summaries replaced the stored rate, and the rate was fixed in the first 2 s.
- **Fix.** A server keeps the longer observation. The rate rises in proportion when more servers than ever get traffic, as in a rolling upgrade (upgrade-reports-false-attack).
- **Cost and limits.** None measured.
- **Tests.** `stored_site_rate_outlasts_an_empty_round`, `site_rate_includes_servers_whose_traffic_starts_later`, `rate_includes_a_server_that_joins_after_an_hour`.
