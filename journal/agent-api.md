# The API: fleet status, history and limits

## Fleet status without a collector

An operator must see 300 sites from any server. The message counts here are computed, for 300 sites of 60 servers:

| option | cost | fails when |
| --- | --- | --- |
| Each site writes its status to the rule log | 300 more changes a second to 18,000 servers, always | The log is down, which is when status matters most |
| Ask every server | 18,000 connections per viewer | |
| **Ask one server per site** | 300 queries a second, only while someone is looking | That server sees only part of a split site, and reports the rest as missing |

The summary exchange already sums each site's rates, ready servers and lowest revision, so any one server can answer. The agent keeps the connection that
answered, and asks another server too after 750 ms of silence. Only the drill-down into one site asks each of its servers.

Lag is measured against the replicas' revision, polled at the same instants as the sites. The asking server's own revision is up to a second newer than the cached
reports, and would show a false lag of 3,000 revisions under full churn. Traffic series are summed by the age of each point, so clock skew does not matter.

Measured only on small fleets: 0.5 ms for `/v1/fleet` with 2 sites, and the dashboard on 8. The browser test's 300 sites are one real site repeated in the reply.

## History

An embedded database would index by address, but would add a write to several indexes for each of 3,000 changes a second, on every server, for a search that runs
a few times per incident. The history is append-only checksummed segments instead. Writing costs 0.15% of a core at that rate, and a search that matches nothing reads
100,000 entries in 53 to 68 ms (`benchmarks/run agent`). Attacks, automatic rules, operators' changes and policy each have their own size limit, because with one shared limit minutes of churn
would evict every attack.

## Traps

- **A refusal must reach a client that is still sending.** Most clients write the whole body before they read, and see a reset instead of the 413. The first version drained the body
  in three error paths and missed a fourth, the read-only token. Now a middleware drains any body that is dropped unread.
- **Serde accepts an array for a struct.** `PUT /v1/policy` with `[]` would have saved the default policy, which protects no prefix. Every body must now be an object.
- **The body limit does not bound memory.** 32 MB of `{}` is ten million headers, 500 MB decoded. Arrays have their own limits, checked while parsing, and four large bodies are read at a time.
- **A stored revision is not an enforced one.** A restarted server that holds back its rules reports revision 0, or a client that waits for a revision would then find its rule missing.

The OpenAPI document is written by hand, because most wire types have custom serializers that a derive macro cannot describe. A test sends every documented operation with no, a wrong, a
read-only and the operator's token. One run of schemathesis (examples and fuzzing, 447 cases, 35 operations) found no server error and no reply outside the schemas; most of the rule bodies that it generated were refused as invalid.
