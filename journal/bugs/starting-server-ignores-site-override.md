# A starting server drops before it has fetched the site's overrides (open)

- **Found by** an independent check of a record of requests.
- **Symptom.** A server that was down when the site override `all` was set dropped packets briefly after its start.
- **Cause.** A server with an intact disk enforces it at once, and hears of overrides in its first round.
- **Fix.** None exists that keeps P3. Until a peer answers, the server sees the same as one that is cut off with no override. Waiting for a round would leave a gap in filtering after every restart, which P3 and `intact_disk_is_enforced_at_once_even_when_cut_off` forbid.
- **Cost and limits.** The drops end with the first repair.
- **Tests.** `known_bug_starting_server_enforces_before_it_has_the_sites_overrides`.
