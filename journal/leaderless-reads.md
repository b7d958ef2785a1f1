# Keeping P3 without a leader

## Problem

P3 gives a connected server 5 s to reflect the log. The simulator found 5.05 to 7 s when the leader failed twice, or just after a
server reconnected, and the promise had been narrowed: a second failure restarted the 5 s. With that exception removed, 4 of 20,000
seeds failed. All four were servers that had started without a valid disk and were waiting for their read barrier.

We had blamed the elections. But every change that these servers lacked was already committed, and applied on replicas that they could
reach. They waited only because two read paths needed a leader:

- An agent streamed only from a replica that had heard from a leader in the last 500 ms.
- The barrier was an entry in the log. At a 300 ms round trip one leader had to survive for 1.35 s after the agent's start (computed: membership,
  handshake, request, commit), and each later leader for 0.6 s.

Reading the code showed a worse case that no seed drew: an agent that reached four followers but not the leader never passed its barrier.

## Options

| option | outcome |
| --- | --- |
| Faster elections | Built (`replica-consensus.md`), but not sufficient: a lease, a pre-vote and a vote take 1.8 s at 300 ms, and 1.35 s plus two of those and two commits is over 5 s |
| Acknowledge a write only once a majority knows that it is committed | Rejected on paper. It adds a round trip to every write, and does nothing for a barrier |
| Followers hold barrier requests, and a new leader puts them in its first entry | Rejected on paper: it saves one round trip per failure |
| The agent asks a majority for the end of their logs | Rejected on paper. Under churn every log ends in uncommitted entries, which only a leader can resolve |
| Replicas do that continuously, and the agent states the age of its request | Chosen. The read that satisfies a barrier has usually finished before the agent's connection opens |

## Design

**The stream.** A replica or relay without a leader advertises its position, and an agent subscribes to one that is ahead. Whatever a
replica has applied is committed. The agent requires a reachable majority, since the furthest replica of a minority may be in an epoch that
a recovery has ended.

**The barrier.** Every 100 ms, each replica asks the others for their last log ID. Suppose that a majority, asked after time *t*, report
no ID above its last applied one. The next committed entry is in the log of a majority of the same voters, and is never removed, so it
was not committed before *t*. The voters must be those as of the applied entry, both sets during a joint change, and are matched by node ID,
so an emptied replica does not count.

An agent sends its barrier to every replica, through its relays, with the time since its start. A replica answers with its position as soon as
its *t* is no earlier than the arrival minus that age. Network delay only makes this stricter. It needs clock rates within 1%, and no
wall clock. A relay adds the time for which it held the request, so a compromised relay can have a stale replica answer. So could a stopped clock; one such answer no longer suffices (`suspended-hosts.md`).

The cost is 200 requests a second among five replicas. A barrier takes no log entry any more, so a fleet that reboots adds no writes.

## Results

The model's election time is unchanged (0.4 to 2 s), so this is the gain of the two read paths alone. They were measured only together.

| code | seeds that break the strict P3 |
| --- | --- |
| Before | 4 of 20,000 |
| After | 0 of 40,000 |

## Writes through a follower

We then added the missing fault, a leader that no agent can reach. P3 held, but 13 of 90,000 seeds broke P5: such a site could neither publish a rule nor
save an operator's write, while it reported itself connected. A follower now admits the request and forwards it to the leader. No reply has to come back,
because the follower applies the entry itself and so computes the same reply. Agents still prefer the leader.

## What no design can remove

If a leader applies a change and fails before any follower hears of the commit, the followers cannot tell that entry from one that will be discarded.
Only the next leader's first commit decides it. If each new leader fails within its first round trip, nothing is decided for as long as that goes on;
that is the impossibility of consensus in bounded time. Two such failures fit in 5 s at a 300 ms round trip (computed: 4.4 s).
