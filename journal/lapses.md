# Servers that stop dropping a running flood

## The problem

At 300 sites, release 0.3.0 had 15 lapses on hosts that were about 60% busy, and about 300 on saturated ones: a server dropped a flood, and then passed it again for 0.1 s or more.
The scorer included them in time-to-drop, but neither counted nor explained them. It now lists each with the events of that moment (`lapses`).

A run of 20 sites of 6 on an overloaded 32-core VM had 18 lapses, of 0.14 to 4.3 s. Every one began with a hold on another site's rule, or with the end of that rule's local copy, which a hold causes.

## Two causes

**A question was a hold.** A server checks a new foreign rule against its samples that are over 1 s old. If the rule arrives later than that, it finds the flood itself, holds the rule and asks
the site. That question made every other server hold the rule too, and end its local copy, until the counts were in. Now a server holds only for its own history, or on the site's verdict.
The cost is that a harmful rule is enforced for one more round on servers that have no sample of the harmed traffic.

**A second count saw a mutilated history.** With the first fix, 1,800 agents on saturated hosts still had 5 lapses, all at one site. That site had cleared the rule, and held it for good 5 to 10 s later.
Enforcing a rule removes only the last 2 s of its flood from the history. After a late verdict the flood's beginning stayed, and a server that had missed the verdict asked again.
A site in virtual time repeats this when a round takes 0.7 s or more: the second count held the rule for most delays from 1.5 to 4.4 s. Now the verdict that clears a rule also
removes its samples since the onset, as a mined flood's does. None of the 170 combinations of rate, round and delay then held the rule.

## A third cause, at 18,000 servers

That run had 3 lapses, of 0.3 to 1.5 s, on starved hosts. A wider rule replaced the one that dropped the flood. The servers found the rest of the flood in their history and held the wider rule,
so nothing dropped it until the site had counted. A server whose replaced rule has matched a sample now enforces its successor while it asks. The simulator repeats the lapse without any starvation.
That is only half of a fix: in 18 of 100 seeds, the site's verdict then holds the wider rule, and the replaced one is gone.

**The hold was wrong in those seeds.** The rest of the flood had exactly three samples in the baseline. Two are tolerated, and four show an onset, which leaves them out of the baseline.
Three samples in the newest segment, with none before, now count as an onset for a hold too. The check for a service that has just begun still applies to them.

**A hold can also be right.** A server now remembers the merged rules that it enforced. When it holds their successor, it adds a local copy of each in the same batch of events.
Like the narrowed parts of a held rule, the copy is not proposed, and lasts until at most 3 s after the hold. Three conditions keep it from reviving or spreading a wrong rule:

- A suppression or a snapshot makes the server forget the merged rule. A snapshot cannot show whether that was merged or withdrawn.
- A peer fetches a copy only while its own log has the successor. A server that lags can make one after the withdrawal. Any covering rule [was not enough](bugs/merged-copy-survives-withdrawal.md).
- The site must have accepted the merged rule: it is not held or questioned, and arrived 250 to 500 ms earlier or more. Without that, a server with no sample of a small service copied a rule that its peers held, and repair spread it.

| option | why not |
| --- | --- |
| Keep the merged rule in each server's filter only | It would have no listed ID to withdraw, and a restarted server would lack it |
| Ask the site about the merged rule as a part of the held one | The flood passes for the rounds between the two verdicts |
| Copy only rules that have matched a sample at this server | A server has no sample of a flood of 4,000 pps after 9 s with a probability of 0.25% (computed), and would pass it until repair |

The four tests in `merged_rules.rs` passed on each of 100 seeds. A rule that is merged within half a second of its arrival, or while the whole site takes a snapshot, still gets no copy.

## What was rejected

- Making "cleared" final. The first count can lack the only server that has the harmed flow, and its later question must still be able to hold the rule.
- My first guess for the second cause was that starved packet threads deliver their samples in bursts. Bursts of 250 ms did not reproduce it; slow rounds did.

## What remains

The 214 runs of the `fleet`, `scenarios`, `bugs`, `shared` and `regressions` case sets give the same misses, times and collateral with and without both fixes. Their rounds are never slow.
They show two other kinds of lapse: a flood that changes its fields, and local rules that a full table evicts.
