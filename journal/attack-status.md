# An attack's status as a measurement

## Problem

An attack kept the status of its last measurement, which the detector, the node and the management plane each corrected. Operators' trials found:

| what happened | the record said |
| --- | --- |
| Observe mode for 50 s, then enforce: 47 of 500,000 packets dropped | `mitigated` |
| 72 s passed, and an operator's rule dropped the last 28 s | `mitigated` |
| The flood was allowlisted, and passed for minutes | `mitigated`, ended |
| 224 Mbit/s into an uplink of 50, or saturated receive queues | `mitigated` |
| Its rule was withdrawn | `suppressed`, ended 3 s later, so no page named the victim |
| Client-like SYNs in observe mode | `unmitigated`, with the critical alert |
| 11.2 million packets dropped, and a last window without a rule | `unmitigated` |

## Design

The detector sums the excess that passed, and the part that a rule matched, as it summed the dropped packets. The node reports facts, not a status.
`attack_status.rs` alone derives the status: of an ongoing attack from its latest measurement, and of an ended one from its totals and its time in each status.

| question | options | choice |
| --- | --- | --- |
| Where to sum packets | In the management plane, from rates polled each second; or in the detector, in each status round | The detector. Its sums are equal on every server. Servers merge totals by taking the maximum, which would drift upward if each sampled the rate at its own times. `lost_packets` has that bias, since only the management plane knows the loss |
| What an ended attack needs for `mitigated` | 99% of all packets; or also a majority, with at most 3 s in other statuses | Both. A rule that comes after 0.1 s of a 5 s flood passes 2%, and keeps the promise |
| A flood that was dropped in part | A new status; or `unmitigated`, with the share in the reason | `unmitigated` already meant "wholly or in part". Only `saturated` and `allowlisted` are new |
| A withdrawn flood | End the attack and name the victim in the alert; or keep measuring it | Keep measuring: the victim table, the history and the webhook then need no change. Only suppressed traffic that appears during the attack counts, so an earlier withdrawal does not prolong a later attack |
| An allowlisted flood | Sample it; or test the attack's example headers against the filter | The examples. The filter samples no allowlisted packet, so the attack ends, and says why |

A peer of 0.3.0 gets records without totals, with `unmitigated` for `saturated` and `suppressed` for `allowlisted`. Stored records keep their status.

## Limits

- The totals start at the first measurement, so they omit what passed while a flood was below the threshold.
- What a full uplink discards is not counted. Only its duration is.
- Each pair of statuses that 0.3.0 cannot tell apart causes no `attack_updated` webhook when one follows the other.
- A server that restarts during a suppression does not detect that attack again. It lists its peers' record.

## Rules that match a part, at a site without a data plane

One `attack_started` from sFlow said "its rules do not match all of it" at a site with no data plane, and its next update named the data plane. That cause was only
given for an attack that the detector measured as mitigated, limited or observed. It now applies to every attack with a rule that is meant to drop.
The test has those inputs; why that first measurement had unmatched excess was not traced.

A diverged server keeps `log_disconnected` beside `log_diverged`: release 0.3.0 documents it as "no rule changes arrive", which is true. `flooddrop status` now calls it diverged.

## Check

Two sites with the kernel filter in a network namespace, one with a server of 0.3.0, got about 5,000 pps each: 10 s in observe mode, then 0.7 s enforced. The records had 51,100 and 53,800 packets passed, 6,000 and 5,500 dropped, and the status `observed`. Both releases answered each other's listings and searches.
