# Limits of the rule lifecycle that stay

| subject | why it stays |
| --- | --- |
| A surge or an inseparable flood above `overload_pps` gets a limit that drops legitimate packets | The policy asks for it: the server would otherwise lose packets of every destination. The limit now covers only the victims, and leaves each twice its normal rate at its busiest server |
| Detection takes over 3 s on starved cores | Not changed or measured again. A round needs each server's process to run, and nothing in the detector can supply that. See `../cpu-starvation.md` |
| A threshold under 25 samples/s, and a flood at 5% of the threshold that needs hundreds of samples, are found late | The evidence does not exist sooner. Acting on fewer samples gives false rules. New policies refuse such thresholds |
| A part of a split site whose share is below the threshold makes no rule | It cannot know the other part's traffic |
| A site drops its 8,192 largest floods; imports take four keys for each count | These bound memory and the size of a summary. Refusals are reported |
| A small flood beside a far larger one with no rule is mined late | The shared headers are bounded. Its alert and its overload limit no longer wait (`second_inseparable_flood_unreported.md`) |

Two leads of an independent test, explained by reading the code:

| subject | why it stays |
| --- | --- |
| 1% to 6% of one second passes when an automatic rule that was set to observe and back expires | It is the operator's rule by then, so it ends at its TTL, and the first update ended its local copy. The flood is detected again well within 3 s |
| After a suppression has run out during an outage of the log, a site without the flood gets no global rule for it | The log refuses the proposal until its own time has passed `suppress_s`; it cannot trust an agent's clock. Each site that receives the flood makes its own rule |

One failure of the promise check was never reproduced, and so has no test of its own:

- A flood passed for 6.5 s beside a neighbor's suppression. `withdrawal_blocks_other_flood.md` covers the last known way in which a suppression refused another flood's rule, except by sources or flags.

Of the eight simulator seeds that failed at 975fb72 (`../simulator.md`), only 10057534 still failed, and was traced: it is `split-rule-published-without-flood.md`.
The other seven had stopped failing with earlier changes, and their causes are unknown. All eight are in `fixed_seeds_keep_every_promise`.

## Limits of the checks that stay

| subject | why it stays |
| --- | --- |
| The simulator ends its 12 s limit on stale rules at the append | The commit has no bound (`proposal-survives-restart-of-replicas.md`) |
| The promise check withdraws a rule with a prefix or a range only in its test of many sites, without concurrent faults | Elsewhere that would suppress the other floods' victims, and exempt them from P4. The check also omits the kernel filter, staged rules and named tokens |
| The site tests' smaller summaries, 77 results under loss, the held service at 2% of the threshold, and two detector inputs | Not restored. Each old value contradicts a later design decision, as the reviews in `../promise-check.md` record |
| Three simultaneous promise checks once answered no write for 20 s | Not reproduced or explained. `check_availability` fails any run in which it recurs |
