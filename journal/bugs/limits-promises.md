# Conditions of the promises, and why they stay

An independent reader listed every condition that the manual of 0.2.0 puts on the five promises.
[The log's](limits-log.md), [the filters'](limits-kernel.md), [the rules'](limits-rules.md) and [the score's](limits-score.md) limits have the failed attempts.

## Removed

| condition in 0.2.0 | removed by |
| --- | --- |
| A read barrier can lack a change if a majority of replicas was suspended | A replica answers no barrier while it holds an unapplied change |
| A server that loses its ended local IDs can fetch such a rule from a peer | See [the log's limits](limits-log.md) |
| The kernel passes a frame with over 16 tags or labels | [The bound is 384](stacked-tags-hide-packet.md) |
| Agents find a new site's aggregators only after a restart | [They reload the directory](second-site-gets-no-fleet-detection.md) |
| Bots that query longer DNS names are missed | They are dropped, [also from a few hosts](flood-dns-dnsperf-like.md) |
| A flood passed for over 3 s in 2 of 58,000 simulator seeds | Both are in `fixed_seeds_keep_every_promise` |
| A challenge that the in-memory filter passes counts as dropping in `run` | [It fails the run](flood-syn-challenge-in-memory.md) |

## All promises

| condition | why it stays |
| --- | --- |
| Hosts do not lie. A compromised relay can withhold the stream or overstate a barrier's age | The promises are about crashes and partitions. Tolerating liars needs Byzantine agreement at each site and in the log |
| Monotonic clocks run at about the right rate | A rate, a deadline and a TTL are all measured on them |
| No runtime directory is restored from a backup or a VM snapshot | A host whose memory and disks all go back is in a state that it was really in, and cannot notice |

## P1: saved rules are never lost

| condition | why it stays |
| --- | --- |
| Disks honor fsync, and a majority of them keeps its data | A rule is saved on a majority, so no copy need remain. The promise covers a minority |
| `log restore` and `--without-absent-replicas` can discard rules | They exist for the loss of a majority, and refuse a log that can elect a leader |
| Local rules are not saved | P4 holds without the log. A site derives them again |
| Automatic rate limits are not published | They drop legitimate packets too, and only one site's overload justifies that |

## P2: an ended rule never returns

| condition | why it stays |
| --- | --- |
| A reboot with a disk that lost the change, under a quorum that lacks it | That server sees what it would see had the change never been made (`change_that_a_server_and_its_quorum_lack_is_not_recovered`) |
| `trust-disk`, and `adopt-log` after a restore | Each is an operator's request for an older state. Without the request, no rule returns |
| The same match can return under a new ID | It is a new rule with new evidence. Otherwise one expiry or withdrawal would exempt that flood from P4 forever |
| Past 10,000 suppressions, the next to expire ends | The state must be bounded, and refusing the withdrawal instead would keep a wrong rule dropping |
| A proposal from just before an outage is committed afterwards | No replica can tell it from one that was committed before. It is refused if an overlapping rule has ended since |
| TTLs stop while all replicas are down, and a cut-off server enforces rules past their expiry | P3 requires that a cut-off server keeps its last rules. Expiry by each server's clock would let one wrong clock end allowlist entries |
| An expired local rule that a peer still holds gets a successor | The peer has renewed it for a running flood. The new ID keeps both P2 and P4 |

## P3: a connected server reflects the log within 5 s

| condition | why it stays |
| --- | --- |
| "Connected" needs a leader or a voting majority | A minority cannot know whether it has every saved change |
| It needs an MTU of 1,280 bytes | That is IPv6's minimum. On a smaller path that reports its MTU, TCP adapts; one that drops silently is a partition |
| After three replicas reboot together, the log waits for all five | A reboot cannot be told from a restored disk, so the only copy of a rule may be on an absent replica. P1 comes first, and `log recover` overrides it |
| Three failed leaders in a row, or slow disks | An election needs two syncs and two round trips, and no consensus protocol bounds the number of elections |
| A whole fleet that reconnects at once is not shown to meet 5 s | Every such run had the whole fleet on one saturated machine. It is no waiver, and stays until a fleet with a core for each server has been measured |
| A cut-off server that reboots needs a quorum of marked peers | Its disk may be older than a withdrawal or an allowlist entry. P2 and P5 come first, and `trust-disk` overrides it |
| Catching up may be one snapshot | Keeping every change for a server that may never return is unbounded. The snapshot has the result of all of them, and the history marks it |
| A diverged server does not follow the log | Following it would lose saved rules and revive withdrawn ones |
| An agent of an earlier release cannot follow a later feature level, or enforce a rule that it cannot decode | Ignoring a condition would widen the rule. `upgrade finish` refuses while such an agent is listed |
| Another site's automatic rule can be held | Its author could not see this site's services. The server has the rule, and reports `collateral_hold` |
| Rules beyond 1,048,576 rows do not fit in the kernel | The verifier bounds the map. The alert `rules_not_enforced` names one |

## P4: a flood is dropped within 3 s

| condition | why it stays |
| --- | --- |
| "Above the threshold" is an excess over the baseline | Otherwise a busy service would be a flood |
| Each part of a split site counts its own share | It cannot know the rest. Scaling its share up would make a rule below the threshold whenever traffic moves from crashed servers |
| The destination is protected | Otherwise forged samples or transit traffic could cause rules for any address |
| The headers differ from legitimate ones, and before a baseline exists they need evidence of their own | Where the samples are equal, either verdict is wrong for one of the two |
| Some floods that headers could separate are missed | These are open bugs. [The score's limits](limits-score.md) has the attempts, which dropped legitimate traffic |
| The server runs, finds its site and has its allowlist | Without CPU time nothing runs, one server has too few samples, and P5 comes first |
| No suppression, override, allowlist entry or observe mode applies | Each is an operator's order to pass that traffic |
| Only the 8,192 largest floods of a site | Memory and summaries are bounded. Wider rules are tried first, and a refusal is reported |
| A server with only sFlow drops nothing | It sees copies of packets that have already been forwarded |
| The in-memory filter passes challenged SYNs | It cannot transmit, and dropping them would drop every client |
| The kernel passes everything after a refused update or an expired lease | Its old rules may lack an allowlist entry or hold a withdrawn rule |
| "Dropped" is 99% | Margins spare the unsampled edge of a service, and 1 in 256 repeated ACKs and SYNs lets real clients recover. A capture is scored at 90%, because its packets are not labelled |
| A small flood beside a far larger one, or under 25 samples a second, is found late | The samples that prove it do not exist sooner |
| Servers of 0.1.0 at a mixed site keep the whole threshold | Released code cannot be changed |

## P5: allowlisted traffic is never dropped, and no rule is silently lost

| condition | why it stays |
| --- | --- |
| Only the allowlist that the server holds counts | A cut-off server cannot learn an entry, and P3 forbids it to stop dropping |
| A staged entry has no effect outside its sites or in observe mode | That is what staging asks for |
| An entry with a port does not cover a packet without a complete transport header | That packet has no port. Exempting it would let a flood of truncated packets pass |
| A full local table evicts a rule | Refusing the new rule would break P4 for a larger flood. An idle rule's flood has ended, so `expire` is true; any other eviction also emits `refuse` |
| A split rule keeps its 64 largest ranges | That bounds the table. A flood in an omitted range gets its own rule |
| Refusals start below `rule_limit` | The reserve and the quotas keep one import, site or victim from blocking all others. Each refusal is reported |
| Lowering `rule_limit` ends no rule | Ending one would lose a saved rule |

## Contradictions in the manual of 0.2.0

| subject | result |
| --- | --- |
| No rule below the threshold, or one from 68% of it | The code is right: P4 must hold at exactly the threshold, and a rate is an estimate. `limits.md` now gives both figures |
| P2 omitted a restore; P3 omitted divergence, held rules, slow disks and a fleet-wide reconnect | `guarantees.md` lists them. The reasons are above |
| Batches are atomic, or take effect in parts | [Fixed in the code](blocklist-feed-gap.md): a replacement is atomic at any size |
| An alert counted the allowlist against `rule_limit` | [Fixed in the code](rule-table-alert-counts-allowlist.md) |
| A site drops a distributed flood from 50 samples a second, or may miss it | [Partly fixed](flood-below-every-threshold-passes.md). P4 is unchanged, and the rest are open bugs |
| P4 holds from an MTU of 576 bytes, but `mesh` needed 1,280 | [Fixed in the code](mesh-needs-large-mtu.md) |
| A restart after a change of the inventory | Fixed in the code: none is needed |
| The operator's limit is `rule_limit`, or 99% of it | Both apply, to different counts. `guarantees.md` names both |
| A restore keeps revocations only with running agents | Otherwise no copy of them exists during the restore. `adopt-log` [revokes them again](restore-during-upgrade-reinstates-host.md) |
| Allowlisted packets are sampled, or not | They are not, as P5 requires |
| Author sizes of 64 and 256 bytes, or 1,024 | The first are the API's, and the second the log's |
| Idempotency keys without a bound, or for 24 hours | The replicated state must be bounded. `api.md` links the bound |
| An automatic rule expires after `rule_ttl_s`, or 16 times that | Only a returning flood's next rule has the longer TTL, so that pulses do not leak. The policy's reference says so |
| `ready` without a data plane | It means that the server has every rule. A rolling restart of an sFlow site waits for it, and `no_data_plane` is a critical alert |
| Suppressions and unprotected rules at feature level 1 | A replica must give 0.1.0's results until `upgrade finish`. [The levels](../feature-level.md#what-levels-2-and-3-change) list the differences |
| A threshold under 25 samples a second is refused, or slow | New policies are refused. An sFlow exporter's own rate and an already saved threshold are not checked |
