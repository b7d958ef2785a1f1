# Code review

A reading of the agent, the replica, `net`, most of `core`, and the capture and sFlow code of `traffic`, by a reviewer who had not written them.
The other crates were only searched for the patterns in the last section. Each defect was found by reading, except the memory peak. The new tests
were written with their fixes, and were not run against the earlier code.

## Assumptions checked

| code | checked against | result |
| --- | --- | --- |
| sFlow decoder | The version 5 XDR definitions | The layouts of the datagram, the compact flow sample and the three flow records agree, as do the header protocol numbers. `sampled_ipv6.length` is that of the whole IP packet, as assumed |
| pcap and pcapng | pcap-file 3.0.0's source, and the pcapng draft on strings | Byte order, timestamp resolution and offset, the reset of interfaces at each section, and simple packets are handled. One defect, below |
| Raft storage | openraft 0.10.2's `RaftLogStorage` and `RaftLogReader` contracts | Votes and entries are written in one order, a vote is durable on return, and entries are readable on return. The commit index is not saved, so a replica serves agents only after it has caught up |
| Known openraft pitfalls | Its source | Pre-vote, leader restore, a leader without a quorum, an empty response stream, durability at start-up and a slow snapshot build were all handled. The conflicting tail was handled in part |

## Defects fixed

| defect | fix | test |
| --- | --- | --- |
| The agent's high-water mark had no boot ID, unlike the replica's. With `runtime_directory` on a disk, a power loss could leave an old mark and an old rules file, and a withdrawn rule was then enforced again | The mark stores the boot ID | `mark_of_an_earlier_boot_is_ignored` |
| 512 idle sockets, which need no token, blocked the API and the probes for 2 minutes at a time | At the limit, the connection that has been idle longest is closed | `new_connection_at_the_limit_evicts_an_idle_one_and_not_a_busy_one` |
| A webhook body that the receiver refused was retried for 15 minutes, while later notifications waited and expired | 400, 413 and 422 are final | `refused_body_is_not_sent_again` |
| A snapshot discarded a conflicting log tail only if that had an older term. openraft queues a truncation first, so this is a second guard | The entry at the snapshot's index is compared too | `snapshot_discards_a_conflicting_tail_of_a_later_term` |
| One host name that is not UTF-8 made a whole pcapng file unreadable. The format forbids readers to assume valid strings | Unused blocks are skipped without decoding | `invalid_string_in_an_unused_pcapng_block_is_ignored` |
| A malformed raw header discarded an sFlow sample that also had decoded fields | The decoded fields are used | `sflow_uses_decoded_fields_if_the_raw_header_is_malformed` |
| A replica queued Raft replies without a bound for a peer that did not read | 4,096 replies, then the connection is not read | none |
| An accepted Raft connection whose peer closed it during a partition was never released | TCP keepalive, with the kernel's timers | none |
| A failed flush of one history category skipped the others | All are flushed | none |

## Memory

With 100,000 rules and churn the agent peaked above its target of 96 MB. A trace of every allocation over 400 kB put the large buffers in the import:
a copy of the batch (4.2 MB), the decoded changes (8.4 MB) beside the applied ones (8.8 MB), and four vectors that grew by doubling to between 6 and 8 MB.
The batch is now borrowed and applied in one vector, and the event list and event buffer are allocated once. The replica no longer copies a snapshot to frame it.

I expected that to be enough, and it was not. Once glibc has freed one large buffer it serves all smaller ones from its heaps, and keeps them.
`benchmarks/run agent cost`, range over 6 agents, one run per row, on a shared 8-core machine:

| version | changes/s achieved | peak resident memory | CPU |
| --- | --- | --- | --- |
| Before, with the trace | 2,993 | 96-109 MB | 4.7-5.6% |
| Fewer large buffers | 2,907 | 86-96 MB | 3.5-4.1% |
| The same with `MALLOC_MMAP_THRESHOLD_=1048576`, at the same time as the row above | 2,887 | 82-85 MB | 3.7-4.6% |

The threshold costs about 0.3% of a core. The first row is an earlier build under another machine load, so its CPU is not comparable. Three runs on an
overloaded machine reached only 600 to 680 changes/s: two without the threshold peaked at 85-103 and 77-96 MB, and one with it at 72-83 MB.

Agents and replicas now always run with that threshold: the `flooddrop` executable sets the variable and executes itself again. Setting it in the systemd unit would miss
every other way to start a node, and `mallopt` would be the only unsafe call outside the filter. Other allocators were not tried. A packet processor that embeds the agent
keeps its own allocator settings. The effect on the replica's slow growth was not measured.

## Clean-ups

- Written once now: signal handling in the agent and the replica, bearer token parsing, the boot ID, the system clock, and milliseconds from a `Duration`.
- Removed, as nothing called them: `Node::set_site_keys`, and `set_replicas` in the node and the log client.
- A mark *validates* a disk. The earlier term was a metaphor.

## Left at that time

- pcap-file still refuses a resolution finer than 1 ns. The error names the offset.
- An sFlow sample's weight ignores the exporter's `drops` counter, so an overloaded exporter's rates are underestimated.
- The agent syncs no file, so a power loss can lose an override that was set seconds earlier.
- `LinkDriver` bounds unread events by count, not by bytes. Only authenticated peers can fill that queue.
- An agent that is killed during a flood lists the attack under a new ID, and its history never ends the old one.
- Still repeated: signal handling and the system clock in the testbed, `convert_to_millis` in the detector, and readers of `/proc/PID` in the testbed and three benchmarks.
- The agent's and the replica's record formats and atomic file replacements stay separate, because only the replica's must be durable.

## Searches of the whole workspace

No Rust file exceeds 500 lines. `unsafe` occurs only in the filter's x86 SIMD module. Of 175 repeated runs of 6 or more lines, 168 match by shape alone.

## Second review: the changes since 90acb0f

Also by a reviewer who had not written them. Read: the read barrier, elections and forwarding; the signed stream and the rule table; the filter's index,
search and SIMD kernels; subsampling and sFlow; sliced imports; address ranges; the agent's storage, timer and sockets. Not read: the detector's mining, the CLI,
attack records and the benchmarks. The filter's key selection affects only speed, and was skimmed.

| code | checked against | result |
| --- | --- | --- |
| Early campaign after the lease | openraft 0.10.2, `Trigger::elect` and `pre_elect` | It uses a pre-vote, and is ignored on a leader, on a learner and during a valid lease. It cannot depose a live leader |
| Quorum read | Raft's commit rule | Correct through joint configurations, emptied replicas and new epochs. Every rounding and saturation of a time errs toward waiting. One assumption, below |
| Streaming without a leader | The same | Only applied entries are sent. An agent takes nothing from a minority, which also hid a planted bug (`promise-check.md`) |
| Signed stream | Each field of the state | The signature covers all of them, and is checked before any change. Requests, replies, positions and barriers have distinct encodings |
| `unsafe` | Each block | Only intrinsics without pointers, behind a value that proves processor support, and a prefetch. Table reads are bounds-checked |
| Filter index | The reference matcher | Its five differential tests pass on eight further sets of seeds, on every instruction set of the machine |
| Subsampling | Its argument | Unbiased: the probability depends only on earlier samples, and a weight cannot overflow. An attack still needs 24 samples of any weight |
| sFlow `drops` | The version 5 definition of `flow_sample` | The layout and the counters' meanings agree. Two defects |

| defect | fix |
| --- | --- |
| After a gap in sFlow sequence numbers, the gap's drops and packets were charged to the next 32 or so samples. An agent that was paused for 60 s, beside an overloaded exporter at 10 Mpps, would see over 500 million packets of normal traffic in a fraction of a second (computed) | The increments are divided by that of the sequence number |
| The correction outlived a reset of the exporter | A reset ends it |

Both are tested by `sequence_gap_counts_as_one_sample_and_a_reset_ends_the_correction`, which was not run against the earlier code.

### Left

- **P2 now depends on a replica's monotonic clock.** The barrier in the log did not. If a replica's VM is suspended and its clock stops, its last quorum read looks
  fresh when it resumes. Until it catches up, it answers the barrier of any agent that started before the resume. If that agent has rebooted with a disk that is older than what it had
  applied, ended rules return until it catches up. The manual states the assumption. A guard, not built: also require a poll, sent after the barrier arrived, in which a majority
  has applied no more than this replica. It needs no leader, but adds a round trip to every barrier.
- A relay can overstate a barrier's age, which is not signed, with the same effect.
- The sFlow correction is a moving average, so the 32 or so samples after an overload carry part of its weight.

A search for duplicate code finds no identical run of six lines in the new code. One Rust file, `region.rs` in the detector, has just over 500 lines. Every test that `docs/guarantees.md` names exists.

## Third review: the commands and the attack records

By a reviewer who had not written them. Read: the client crate, the command line without `analyze`, the agent's attacks, history, fleet queries and most handlers, and the dashboard's scripts.
The HTTP interface and most commands were then run against a fleet under an sFlow flood, with `promtool` on the metrics and alert rules, and tshark on the capture.
The new tests were written with their fixes, and were not run against the earlier code.

| wrong result | fix | test |
| --- | --- | --- |
| On a rebooted server that held back its rules, `rule export` replaced the file with one that had no drop rule, and exited with 0. `--skip-existing` would have duplicated every rule | Both fail, and `rule list` warns | `an_export_fails_on_a_server_that_holds_back_the_rules` |
| Each page of another site's history came from a random server, but the cursor was one server's entry number. Entries were skipped or repeated | The cursor names the server | `history_pages_of_another_site_come_from_one_server` |
| `history --category attack` said "No entries" during an attack at another site, and no command searched all sites | `attacks --address`, `--since` and `--until`; `history` refers to them | `flood_at_a_data_plane_is_dropped_and_reported_once_to_the_whole_fleet` |
| An attack's capture had 4 packets, or the attack was unknown, if the answering server had no samples or had been down | All servers are asked then | `attack_keeps_its_id_across_a_restart_and_follows_the_mode_and_a_withdrawal` |
| `status` listed the 8 largest attacks with no sign of more, so one flood at many sites hid an unmitigated one | Unmitigated attacks and distinct victims come first, and the rest are counted | `unmitigated_attacks_and_distinct_victims_come_first` |
| Importing `rule list --json` revived expired rules for 1 s, and doubled automatic rules by their local twins | Both are left out | `a_listing_imports_without_expired_rules_and_local_twins` |
| `policy set protected_prefixes=$UNSET` switched detection off | Refused, like an empty file | `an_import_is_all_or_nothing_and_an_export_reads_back` |
| Any broken pipe gave exit code 0, also that of a socket in `log backup` | Only where it can only be standard output | none |
| After a timeout, `rule update` and `policy set` advised a retry with the same idempotency key. Their body depends on the current state, so the log could refuse it | They advise a plain repeat | none |
| `--user` and `--reason` of a revocation, a cleared suppression or an adoption were discarded | The server that takes the request records them. The log still does not carry them | `revoked_host_loses_access_until_it_is_reinstated` |
| "Collateral 0.000%" from 0 baseline samples; "Attacks none" beside unreachable sites; no word about a log without a leader | The text says so | none |

Against the style guide: the client had no fuzz test, and now has one, which found nothing. The agent's tests failed once because another program listened on their random port; they now probe it.
The client reads most replies as untyped JSON, so a renamed key would print an empty cell instead of an error. That stays, since it lets a client ask an agent of an adjacent release.

120 variants of an address list, an export, an inventory and two policy files had no silent misread. `mode = "OBSERVE"` was refused, and is now accepted. An empty list imports nothing and says so.
A policy file without `mode` means `enforce`, as documented for a whole policy.

## Fourth review: taking the code over

By a model that had written none of it, from the repository alone, at 628c1fd. Read: the testbed, the checkers, the client, the history, the API's
handlers, the agent's tests, and parts of `net`, the scorer and the benchmarks. The other crates were traced by file names and searches.

### Where things go

| item | path |
| --- | --- |
| A packet | In the kernel, `xdp/program/ingress.rs`. In an embedder, `runtime/worker.rs` and then `filter/worker.rs` |
| A sample | `xdp/sample_ring.rs`, the worker or `runtime/control/sflow.rs`; the control thread; `node/round.rs`; `site/exchange/`; `detect/detector/` |
| A rule | `node/enforcement/decision.rs` and `publisher.rs`, or `management/api/rule_writes.rs`; the log's `client/` and `server/`; `replica/consensus/`; the log's `machine/` and `fanout/`; `node/log.rs`; `runtime/enforcer/` |

`docs/architecture.md` gave the stages but no files, and its table lacked five crates. A search for a type was often ambiguous: 80 names that are
visible outside their module had several definitions.

### Adding a match field

The edits for DSCP were worked out from the uses of `tcp_window` and `Field::ALL`, which are in 38 files. They were not compiled.

1. `PacketHeader` has no free bit. Its 48 bytes are two addresses and one SIMD lane, and `attributes` uses all eight bits. A new field makes it 64 bytes.
   This is the expensive step, and nothing said so: the filter's `pattern/` and the kernel's `layout.rs` assume that size.
2. `Field` gets a variant, and the compiler then finds every exhaustive `match`. The text and binary forms of a match need no edit.
3. Three parsers read the value: `frame/parse.rs`, the kernel's `program/parse.rs`, and the decoded records in `sflow/decode.rs`. `frame/build.rs` writes it.
4. Headers are encoded in summaries, baselines, the history, a rule's evidence and a proposal, so those formats need new versions. The match needs a
   feature level, beside `find_level_2_feature`.
5. The compiler does not find four lists: `Field::is_transport`, by which a later fragment would lack the field, the detector's `ORDERED_FIELDS`,
   the log's `build_vector_key`, and the API's `is_unconditional`.
6. The generator, the filter's model test, the help of `rule add`, the OpenAPI schema and two pages name each field.

### Defects

Each was found by reading, and each test fails when its fix is disabled.

| wrong result | test |
| --- | --- |
| `policy set fleet_threshold_pps=` was refused as an unknown key | `an_empty_value_restores_the_default_fleet_threshold` |
| An older policy file removed `tunnel_sources` or `fleet_threshold_pps` without `--force`. As above, a serialized policy omits both at their defaults | `a_saved_policy_file_does_not_reset_a_key_that_it_has_at_the_default` |
| For the same reason, `history` and `watch` described the reset of either key as "any" | `a_key_that_returns_to_its_omitted_default_is_listed` |
| `POST /v1/explain` gave the reason `challenge`, but its schema and the client have `challenged` | `explain_names_the_challenge_that_a_packet_must_answer` |
| An overloaded agent refused `rule withdraw`. It reserves connections for `DELETE`, but the command sent a batch | `a_rule_is_withdrawn_while_long_polls_hold_every_ordinary_connection` |
| `fleet score` scored a stored XDP run by headers that its frames could not carry, unlike `run` | `stored_run_is_scored_by_the_headers_that_its_data_plane_received` |

### Size

The target was a fifth of f28fe41's 101,000 lines, and this review removed none of it on balance. I expected repeated launchers and checkers to give
thousands of lines. But the 200 pairs of files that share the most hold only 32 with five identical lines, and the longest such run is 14 lines.
One host plan, one process guard and one sFlow sender replaced their copies. Longer names and the new tests added more than that saved.

| candidate | lines | why it stays |
| --- | --- | --- |
| The evaluation's case generator | 1,880 | Five regression tests are its seeds, and the detector's sweeps use it. `scenarios/cases` is useful because it is independent of it |
| The simulator's history and checkers | 590 | They check what records lack: append times, suppressions, a changing allowlist, and agreement on local rules. Its P4 check is 15 of these lines |
| The agent's and the replica's test fleets | 740 | The first embeds agents in the test process, and the second has no agent process. `fleet up` can do neither |
| The `endpoints` and `commands` benchmarks | 220 | They are the only timings of the interfaces at 100,000 rules |
| The API's views | 450 | They keep the JSON independent of the stored formats |

A fifth would therefore mean removing features or tests.

### Left

32 type names still have several definitions. Counted file by file, 30 groups of modules still import each other, many of them a parent and its children.
