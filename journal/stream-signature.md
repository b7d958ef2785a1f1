# Authenticating the stream end to end

**Problem.** An agent's credential may only propose automatic rules. But 58 of a site's 60 servers get the stream
from another agent, and the running hash was an unkeyed XXH3. A compromised relay could delete the allowlist or
add any drop rule for its site, satisfy a read barrier with an old cursor, or report a withdrawal as saved.

A solution must also work in a cut-off site, where a wiped server takes its allowlist from a peer's snapshot.

## Options

| Option | Cost per batch and server | Verdict |
| --- | --- | --- |
| Verify once a second, and apply meanwhile | 6 µs, computed | Rejected on paper: a forged rule would be enforced for a second, repeatedly |
| A code per server, from the replica | Two hashes | Insufficient alone: a peer cannot pass it to a server that was down |
| An Ed25519 signature per batch | 62 µs, measured | Built first |
| The signature, and a code that vouches for it | Two hashes; 62 µs in a backlog | Chosen |

**Snapshots.** A relay encodes snapshots from its own table, so the signature must cover the state and not only the
batch. Rehashing 100,000 rules for each batch would take about 6 ms (computed). Replicas keep a Merkle tree over
rule IDs instead, with 32 children per node. Agents keep no tree: they store the signed root, and hash a snapshot
once. Decoding a snapshot of 100,000 rules takes 31 ms, so that adds about a fifth (computed). A lattice-based
multiset hash would be simpler to update, but I estimated 200 ms per snapshot for it.

**Ticks** are signed so that replaying them cannot look like progress. Checking all ten a second would take up to a
tenth of an idle agent's budget, so an agent checks one a second.

**Barrier answers** are signed once per relay and not per server. A fleet that starts at once would otherwise keep
each replica's service thread signing for about 0.9 s (computed).

**Replies** use the request key that the agent and the leader already share.

## A wrong guess: that the signature was cheap enough

At ten batches a second it is 0.06% of a core, so I first rejected the codes as needless. Measurements on a 32-core
VM showed otherwise:

- It was 22% of all CPU time with 6,000 subscribers at 3,000 operations/s: 12.7 cores against 6.7 without it, in
  another pair of runs.
- At 300 batches/s, 1,200 subscribers saturated the VM and lagged by 1.2 s.
- In the 1,000-agent fleet it took 10 to 14% of each control thread.

I then let the benchmark's subscribers share each check within a process. That hid the cost instead of removing it,
and did nothing for agents, so the codes replaced it. They add about 550 bytes per batch and relay, and two hashes
per server on the replica. A code covers the signature's bytes too. Otherwise a relay could corrupt the signature
that a server stores, and that server's snapshots would later be refused.

The codes were later removed with the move to hubs; see [rule-path-topology.md](rule-path-topology.md).

## What remains

A review by a model that did not write the code found no way to alter rules. It found three ways to delay: a false
report of divergence disables the progress timeout, repeated old chunks count as progress, and an overstated barrier
age lets a lagging replica answer. Refusals carry no code, because the leader has no key for a wrong token.
