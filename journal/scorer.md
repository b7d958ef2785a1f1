# Scoring 1,000 servers from files

## The problem

The scorer must know every server's rule set at every moment. With 1,000 servers and 100,000 rules, one JSON
snapshot per server would be about 30 GB (computed, at 300 bytes a rule), and writing it would take the cores that the
fleet needs. Evaluating each rule set from scratch is worse: churn makes thousands of sets per server.

## What each agent records

| option | why not, or why |
| --- | --- |
| The launcher polls `/v1/events` | Not built. It loses the events of a killed server, loads the agent that is being measured, and needs a channel between hosts |
| Every event as JSON | Kept for `--record` only |
| Binary records, with churn rules reduced to ID, version and a hash | Chosen. A 1,000-agent run of 60 s with 10,000 rules and 13,000 automatic ones wrote 87 MB |

Churn rules carry a marker in `payload_prefix`, so they match no flow and need no definition. That is checked, not assumed:
if one dropped packets, the real filter's counters would disagree with the recorded rule sets. A snapshot is recorded as a
count and a sum of hashes. The scorer rebuilds the log from the union of all servers' events, so it knows that sum at every
revision. For that it needs one server that saw every revision, so rules are preloaded through the first agent before the others start.

## Evaluation

Each header counts the allow and drop rules that match it. A change touches only the headers of the changed rule, and
each distinct match is evaluated once for the fleet, on the headers in its destination range. A renewal, a global twin of a local
rule and a churn rule cost nothing. Stopping and scoring 1,000 servers takes about 3 s on 32 cores. The worst case seen, a collapsed run with 12,705
distinct matches, took about 20 s.

The cross-check compares two binomial proportions: the filter's real drops, and the scorer's estimate from 20,000 headers. The usual
normal approximation has zero variance at 0% and 100%, which is where nearly all flows are. The arcsine transform has the same
variance everywhere; at 7 deviations it catches a filter that is 0.5% wrong on 10,000 packets.

## Wrong guesses

- **Timing a restarted site as a new pulse.** That gave its servers 3 s after a fault of their own, from which they are exempt.
  A pulse is now timed once, from its first attacked moment.
- **No grace after a partition heals.** With `rule_ttl_s = 3`, the global rule of a cut-off site expires, as it should. At the instant of
  healing, the other sites could reach an attacked site without dropping its flood, and the fleet figure became 15 s. No system can
  meet that, so the rule now has the 5 s of P3 to return.
- **Trusting times from a busy machine.** At a load average of 300, 6 of 12 small fault scenarios broke a deadline. On a 32-core VM,
  with a later build and the two corrections above, all passed. The report now records
  the load of all cores and warns when they are saturated. The verdict is not softened.

## The launcher

A pipe that children watch cannot end a paused child, and a process group is not signalled when its leader gets SIGKILL. `PR_SET_PDEATHSIG`
covers both. Setting it between `fork` and `exec` needs `unsafe`, so a hidden subcommand sets it and then executes the node. The signal
fires when the spawning *thread* ends, which is why only the main thread starts nodes.

A port from `bind(0)` is ephemeral, so any outgoing connection can take it while its node is down. Ports are instead taken outside
that range, in blocks that a launcher locks with one bound socket.
