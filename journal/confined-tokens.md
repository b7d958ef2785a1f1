# Tokens that read only their prefixes

A trial of 0.3.0 gave a customer a token for one address. It listed other customers' attacks, downloaded their captures, and read the policy, the token list and the hosts' addresses.
It also imported 98,980 rules, after which the operator's own import was refused. Prefixes confined only writes.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Which routes? | A list of the permitted routes, checked before any handler | A check in each handler. Three features were adding routes at the time, and a forgotten check leaks. A forgotten list entry only refuses |
| Where are others' entries removed? | At the server that searches, before it counts the page | Filtering the finished page. Among 100,000 rules, a customer would page through hundreds of empty pages, and a site reports only 8 attacks and 50 local rules |
| How does a search reach other sites? | New query variants, which 0.3.0 refuses | A trailing field, which 0.3.0 ignores. Its unfiltered answer would need a second filter. Now such a site reads as unreachable until one of its servers is upgraded |
| Authors, example headers and wide matches | One pass over the reply's JSON | A flag in each of six serializers. Other sites' local rules arrive as JSON anyway. Only confined tokens pay for it |
| An attack on a wider prefix | Omitted, unless [one of its matches is the customer's](bugs/customer-misses-shared-attack.md) | Showing it cut to the customer's prefix. Its rates are sums over other customers, and no record has them per prefix |
| Where is the quota counted? | In the state machine, by each rule's last author | At the agent. Writes through two agents would both pass |
| Whose quota? | The token's name | The prefixes'. Tokens can overlap. A replaced token of the same name inherits the count, which is what a rotation needs |

## Leaks that were not in the trial

- A refused write named the destination of the rule that it concerned, and rule IDs are consecutive. So a customer could list every destination with `DELETE`.
  The log's message must stay as it is, because replicas cache it, so the agent cuts it.
- The check of breadth ran before the log's check of the prefixes. Its refusals name hosts and protected prefixes.
- A dry run gave the server's total packet rate.

## Cost

A confined `GET /v1/attacks` always searches every site, at three servers each. The dashboard therefore refreshes it every 2.5 s instead of every second. That was not measured at 300 sites.
