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

On 300 real sites of one agent, on an 8-core machine with a load average near 30, the first `status` took 4.0 s and reported 24 healthy sites as timed out: one thread
makes all 300 connections. The timeout now grows by 10 ms per site. The same run printed 332 lines, so the overview scrolled away, and said "0 missing" beside a dead site.
`status` now lists the worst 24 sites, and the servers of an unreachable site count as missing.

## History

An embedded database would index by address, but would add a write to several indexes for each of 3,000 changes a second, on every server, for a search that runs
a few times per incident. The history is append-only checksummed segments instead. Writing costs 0.15% of a core at that rate, and a search that matches nothing reads
100,000 entries in 53 to 68 ms (`benchmarks/run agent`). Attacks, automatic rules, operators' changes and policy each have their own size limit, because with one shared limit minutes of churn
would evict every attack.

## Events

An agent retains 120,000 events. As structs they took a ring of their own and kept every ended rule alive. Now each 256 are encoded and compressed with LZ4, and a reader decompresses
them outside the lock. Reading them back from the history would need no memory, but a stalled disk would then break `/v1/events`.
`benchmarks/run agent cost` at 2,995 changes/s and 100,000 rules, range over 6 agents, one run each on a busy 8-core machine:

| events | resident | peak | history thread | filter and storage thread |
| --- | --- | --- | --- | --- |
| Structs | 81-82 MB | 85-86 MB | 0.18-0.21% | 2.0-2.4% |
| Compressed | 67-72 MB | 71-74 MB | 0.16-0.18% | 1.9-2.3% |

The second build also decodes only a rule's header to choose its history category, and has two unrelated changes to the log. The CPU differences are within the noise.
The history's files are not compressed: within the same size limit, that would only lengthen a search.

## Commands

`benchmarks/run agent commands` and `endpoints`, 100,000 rules, three alternating runs on a 32-core VM, in seconds:

| command | before | after | change |
| --- | --- | --- | --- |
| `rule withdraw`, 10,000 IDs | 25-30 | 0.26-0.31 | One batch, not one commit after another. Without the log, each ID had also waited 9 s |
| `rule import --skip-existing` | 1.3-2.6 | 1.0-1.2 | Typed rules, not JSON trees |
| `rule export` | 0.86-1.1 | 0.64-0.72 | The same |
| `rule list` | 1.3-1.4 | 0.81-0.93 | Over 1,000 rows are padded without the table library |
| Text search, by HTTP | 0.16-0.24 | 0.11-0.16 | One string per match, not one per field |
| Key rotation step, 18,000 hosts | 3.6-4.2 | 4.9-5.4 | None of mine; the credentials gained the stream keys in between |

The 156 s once recorded for a rotation predates the skipping of unchanged files. Classifying 400,000 packets went from 0.26-0.37 s to 0.35-0.36 s; I did not profile it.

A second pass, with one run after against the three above:

| command | before | after | change |
| --- | --- | --- | --- |
| `rule list`; `rule export` | 0.81-0.93; 0.64-0.72 | 0.30; 0.34 | Each page is parsed and formatted on its own thread while the next is fetched. The agent's 24 ms per page is now most of the time |
| Text search, by HTTP | 0.11-0.16 | 0.10 | One reused buffer instead of about ten allocations per rule |

Three later runs, on another VM and not alternated with the old code, gave 0.42-0.46 s, 0.36-0.42 s and 0.07-0.11 s. In those, an import took 0.88-0.98 s, against 0.72-0.76 s before; I did not find out why.

I expected more from the text search. The profile is now flat, over decoding and number formatting, and an index would cost every server memory and time under churn.

During an import, `/v1/status`, the fleet view and the rule listings still wait for the filter, up to 0.54 s at 100,000 rules. That is deliberate: a client that waits for a revision takes it as enforced.
A cached status would be prompt, but could show a revision below one that a write had just returned. Dry runs, one site's attacks and the webhook no longer wait.

## The dashboard at full size

`benchmarks/run dashboard` runs 300 real sites with 100,000 rules, 30 floods and a dead site. Speed was no problem in its first run: 0.38 s to the overview, and 11% of a core in the browser.
The screenshot was: 300 tiles made a page of 4,750 pixels, with the dead site as the 31st of 31 red tiles, and the first rows of attacks repeated one victim. Now 16 sites get a tile, unreachable ones first,
and the others are names grouped by state. The browser then used 9% of a core.

## Traps

- **A refusal must reach a client that is still sending.** Most clients write the whole body before they read, and see a reset instead of the 413. The first version drained the body
  in three error paths and missed a fourth, the read-only token. Now a middleware drains any body that is dropped unread.
- **Serde accepts an array for a struct.** `PUT /v1/policy` with `[]` would have saved the default policy, which protects no prefix. Every body must now be an object.
- **The body limit does not bound memory.** 32 MB of `{}` is ten million headers, 500 MB decoded. Arrays have their own limits, checked while parsing, and four large bodies are read at a time.
- **A stored revision is not an enforced one.** A restarted server that holds back its rules reports revision 0, or a client that waits for a revision would then find its rule missing.

The OpenAPI document is written by hand, because most wire types have custom serializers that a derive macro cannot describe. A test sends every documented operation with no, a wrong, a
read-only and the operator's token. One run of schemathesis (examples and fuzzing, 447 cases, 35 operations) found no server error and no reply outside the schemas; most of the rule bodies that it generated were refused as invalid.
