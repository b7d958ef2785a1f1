# The busiest server's service was an attack

- **Found by** an independent test of a site.
- **Symptom.** Constant traffic became an attack after 23 s, and lost 16% to a rate limit.
- **Cause.** Histories are equally large, and their samples were summed as if every server were equally busy.
- **Fix.** Each server scales a destination's share of its history by its own normal rate.
- **Cost and limits.** Collateral is still counted in samples, so a busy server's services weigh less in the site's limit of 0.08%.
- **Tests.** `steady_service_of_the_busiest_server_is_no_attack`.
