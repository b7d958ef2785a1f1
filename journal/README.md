# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed.
An entry describes the code at the time of writing. The [manual](../README.md#manual) describes the present product.

- [`bugs/`](bugs) has the cause of each bug. Its `limits-*.md` files give the reasons for the limits that remain.
- [`wrong-verdicts/`](wrong-verdicts) has scenarios that the detector has misjudged.
- A `.patch` file is a variant that was measured and not kept.

| topic | entries |
| --- | --- |
| Detection | [detector-design](detector-design.md), [detector-stages](detector-stages.md), [baseline](baseline.md), [evidence-score](evidence-score.md), [evidence-of-senders](evidence-of-senders.md), [match-fitting](match-fitting.md), [rule-agreement](rule-agreement.md), [surges](surges.md), [detector-precision](detector-precision.md), [many-victims](many-victims.md), [saturation](saturation.md), [subsampling](subsampling.md), [reaction-test](reaction-test.md), [attack-cost](attack-cost.md) |
| Inside a site | [site-exchange](site-exchange.md), [early-rounds](early-rounds.md), [local-rules](local-rules.md), [lapses](lapses.md), [half-broken-sites](half-broken-sites.md), [cpu-starvation](cpu-starvation.md), [suspended-hosts](suspended-hosts.md), [reboot-rule](reboot-rule.md) |
| Between sites | [fleet-exchange](fleet-exchange.md), [fleet-exchange-at-scale](fleet-exchange-at-scale.md), [counting-keys](counting-keys.md), [hints](hints.md), [upstream-export](upstream-export.md), [bgp-speaker](bgp-speaker.md) |
| The rule log | [rule-lifecycle](rule-lifecycle.md), [rule-agreement-in-the-log](rule-agreement-in-the-log.md), [withdrawal-scope](withdrawal-scope.md), [feature-level](feature-level.md), [leaderless-reads](leaderless-reads.md), [stream-signature](stream-signature.md), [replica-consensus](replica-consensus.md), [replica-storage](replica-storage.md), [replica-recovery](replica-recovery.md), [half-broken-replicas](half-broken-replicas.md) |
| The rule path at scale | [fan-out](fan-out.md), [rule-path-topology](rule-path-topology.md), [rule-path-at-scale](rule-path-at-scale.md), [overload](overload.md), [egress-budget](egress-budget.md), [rule-path-overload](rule-path-overload.md), [rule-path-feedback](rule-path-feedback.md), [rule-path-targets](rule-path-targets.md), [paused-relays](paused-relays.md), [paced-imports](paced-imports.md), [stepwise-lists](stepwise-lists.md) |
| Data planes | [filter-index](filter-index.md), [filter-tables](filter-tables.md), [filter-updates](filter-updates.md), [filter-speed](filter-speed.md), [deferred-conditions](deferred-conditions.md), [kernel-filter](kernel-filter.md), [kernel-restart](kernel-restart.md), [kernel-connections](kernel-connections.md), [kernel-fast-path](kernel-fast-path.md), [admission-control](admission-control.md), [libxdp](libxdp.md), [sflow-exporters](sflow-exporters.md), [ipfix](ipfix.md) |
| An agent's cost | [agent-threads](agent-threads.md), [idle-cost](idle-cost.md), [starved-agents](starved-agents.md), [agent-snapshots](agent-snapshots.md), [rule-table](rule-table.md), [rule-store](rule-store.md), [history-blocks](history-blocks.md), [history-archivers](history-archivers.md) |
| Operation | [agent-api](agent-api.md), [management-split](management-split.md), [attack-records](attack-records.md), [attack-status](attack-status.md), [reports](reports.md), [top-and-capture](top-and-capture.md), [operator-mistakes](operator-mistakes.md), [deployment](deployment.md), [real-hosts](real-hosts.md) |
| Security | [credentials](credentials.md), [enrollment](enrollment.md), [confined-tokens](confined-tokens.md), [signed-captures](signed-captures.md), [control-allowlist](control-allowlist.md) |
| Testing | [simulator](simulator.md), [one-harness](one-harness.md), [scorer](scorer.md), [header-generator](header-generator.md), [link-emulation](link-emulation.md), [test-fleet](test-fleet.md), [many-machines](many-machines.md), [detector-evaluation](detector-evaluation.md), [independent-cases](independent-cases.md), [promise-check](promise-check.md), [tests-without-their-fixes](tests-without-their-fixes.md) |
| Measurements and reviews | [time-to-drop](time-to-drop.md), [full-size](full-size.md), [fourth-held-out-set](fourth-held-out-set.md), [first-release-figures](first-release-figures.md), [second-release-figures](second-release-figures.md), [fourth-release-figures](fourth-release-figures.md), [benchmark-review](benchmark-review.md), [code-review](code-review.md), [change-review](change-review.md), [detector-review](detector-review.md), [user-trial](user-trial.md) |
