# A starting server dropped before it had fetched the site's overrides

- **Found by** an independent check of a record of requests.
- **Symptom.** A server that was down when the site override `all` was set dropped packets for up to 50 ms after its start.
- **Cause.** It enforced its disk at once, and heard of overrides in its first round.
- **Fix.** Each summary carries the round and hash of the site's newest overrides. A starting server enforces nothing until it has those, or has heard no peer for 300 ms (700 ms with an empty disk), and waits at most 800 ms. `Agent::start` returns after that wait, so no worker or API client sees an empty filter that it did not see before.
- **Cost and limits.** A restart takes about one round longer, and 300 ms longer when cut off. A server whose peers are silent for that long is cut off, and must keep its last rules.
- **Tests.** `starting_server_enforces_nothing_before_it_has_the_sites_overrides`. Three tests that asserted enforcement at the instant of a restart now allow this wait.
