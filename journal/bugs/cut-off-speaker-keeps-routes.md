# A server that missed a change kept its routes at the router

One speaker's route drops traffic for the whole site, so a speaker may not keep its last state as a filter does.

| trigger | effect | fix | test |
| --- | --- | --- | --- |
| A server is cut off from its site and the log, and still reaches the router | It ranked first in its site of one, so even a server that was no speaker connected. Its route covered a confirmed allowlist entry, and outlived its withdrawn rule | Without the log, only a majority of the site's committed size speaks | `only_a_majority_of_the_site_announces_without_the_log` |
| A speaker loses the log but stays in the rounds, and an operator's drop rule is withdrawn | The route stayed. Only a change of the exclusions told the speaker that it lagged | A withdrawal, and the expiry of an operator's rule, count as such a change | `speakers_must_follow_the_end_of_an_operators_drop_rule` |

The design assumed that a cut-off server ends its route after 10 s, because it receives under half of the limit. But one allowlisted /24 makes
24 routes, each with a 32nd of the limit, and their sum is compared with one route's limit. A fifth of what they pass is then enough.
The price is that a site has no routes while it lacks both the log and half of its servers.
