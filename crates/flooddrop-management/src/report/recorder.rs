//! Moves the traffic of the runtime's meter to the ledger.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use flooddrop_core::{Rule, RuleId, convert_to_millis};
use flooddrop_log::EncodedRule;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_node::{EnforcedRule, Node};
use flooddrop_runtime::{AgentContext, ControlStopped, METER_INTERVAL, PacketTotals, RuleTraffic};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::sleep;

use super::ledger::{Ledger, RuleKey};
use crate::blocking::run_blocking;
use crate::history::HistoryService;
use crate::query::{ReportPart, ReportTask};
use crate::view::find_global_copy;

const DIRECTORY_NAME: &str = "traffic";
/// The ledger gets as much disk space as one category of the history.
const BYTES_PER_HISTORY_MB: u64 = 200_000;
/// The pause after a reading of all counters, as a multiple of its duration: routinely, and if a
/// report waits for the next one.
const SWEEP_PAUSE_FACTORS: [u32; 2] = [1000, 10];
const MAX_SWEEP_PAUSE: Duration = Duration::from_mins(5);
/// The rules that are looked up in one call to the control thread.
const MAX_LOOKUP_COUNT: usize = 1000;
/// Twice the local rules that a site can have.
const MAX_CACHED_KEY_COUNT: usize = 2 * flooddrop_node::MAX_LOCAL_RULES;

#[derive(Default)]
struct RecorderState {
    recorded_until_unix_ms: u64,
    /// The end and the duration of the latest reading of all counters.
    last_sweep: Option<(Instant, Duration)>,
}

pub(crate) struct TrafficRecorder {
    context: Arc<AgentContext>,
    history: Arc<HistoryService>,
    ledger: OnceLock<Mutex<Ledger>>,
    /// Held during a recording, so that a stalled disk does not occupy the whole blocking pool.
    state: tokio::sync::Mutex<RecorderState>,
    /// The traffic that has left the meter, and that the ledger lacks yet.
    pending: Mutex<HashMap<RuleId, RuleTraffic>>,
    /// What the node has said about recent rules. It no longer can when the agent stops, or when a
    /// withdrawal has ended a local rule along with its global copy.
    keys: Mutex<HashMap<RuleId, RuleKey>>,
}

/// Returns `rule`, and its global copy if it is a local one.
fn attach_global_id(node: &Node, rule: EncodedRule) -> (EncodedRule, Option<RuleId>) {
    let entry = EnforcedRule {
        rule,
        is_observed: false,
    };
    let local_entry = Some(&entry).filter(|it| it.rule.decode_id().is_local());
    let global_id = local_entry.and_then(|it| find_global_copy(node, it));
    (entry.rule, global_id)
}

/// Keeps the origin, the action and the match, which a renewal does not change.
fn strip_rule(rule: &EncodedRule) -> EncodedRule {
    let rule = rule.decode_for_filter();
    (&Rule::new(rule.id, rule.origin, rule.action, rule.matcher)).into()
}

impl TrafficRecorder {
    pub(crate) fn new(context: Arc<AgentContext>, history: Arc<HistoryService>) -> Arc<Self> {
        Arc::new(Self {
            context,
            history,
            ledger: OnceLock::new(),
            state: tokio::sync::Mutex::default(),
            pending: Mutex::default(),
            keys: Mutex::default(),
        })
    }

    /// Sleeps while no rule matches and no attack goes on. Returns when the control thread has stopped.
    pub(crate) async fn run_loop(self: &Arc<Self>) -> Result<(), ControlStopped> {
        loop {
            self.context.meter.wait_for_activity().await;
            sleep(METER_INTERVAL).await;
            while !self.record_traffic(false).await? {
                sleep(METER_INTERVAL).await;
            }
        }
    }

    pub(super) async fn collect_part(
        self: &Arc<Self>,
        task: &ReportTask,
    ) -> Result<ReportPart, ControlStopped> {
        // A task of its own finishes the recording even if the report's client leaves.
        let recorder = Arc::clone(self);
        let recording = tokio::spawn(async move { recorder.record_traffic(true).await });
        recording.await.map_err(|_| ControlStopped)??;
        let (recorder, task) = (Arc::clone(self), task.clone());
        let site = self.context.config.node.identity.site;
        let search = self.history.run_search(move |_| {
            let read_part = recorder.lock_ledger().prepare_search(task, site);
            read_part()
        });
        let mut part = search.await;
        // A new disk has lost the earlier counters along with the history, and an earlier release kept none.
        let history_start_ms = self.history.read_counting_start_unix_ms().await;
        part.rules_since_unix_ms = part.rules_since_unix_ms.max(history_start_ms);
        Ok(part)
    }

    fn lock_ledger(&self) -> MutexGuard<'_, Ledger> {
        let open_ledger = || {
            let config = &self.context.config;
            let limit_bytes = u64::from(config.agent.history_limit_mb.get()) * BYTES_PER_HISTORY_MB;
            let directory = config.node.data_directory.join(DIRECTORY_NAME);
            Mutex::new(Ledger::open_directory(&directory, limit_bytes))
        };
        self.ledger.get_or_init(open_ledger).lock()
    }

    /// Reads the counters of the sampled rules, or of all, into `pending`.
    fn read_counters(&self, reads_all: bool) {
        let (meter, data_plane) = (&self.context.meter, &*self.context.data_plane);
        meter.read_sampled_counters(data_plane);
        if reads_all {
            meter.read_all_counters(data_plane);
        }
        self.take_rule_traffic();
    }

    fn take_rule_traffic(&self) {
        let mut pending = self.pending.lock();
        for (id, traffic) in self.context.meter.take_rule_traffic() {
            let entry = pending.entry(id).or_default();
            entry.totals += traffic.totals;
            entry.ended_rule = traffic.ended_rule.or(entry.ended_rule.take());
        }
    }

    /// Returns whether every counter was read, and everything is on disk.
    async fn record_traffic(self: &Arc<Self>, is_for_report: bool) -> Result<bool, ControlStopped> {
        let mut state = self.state.lock().await;
        let is_sweep_due = state.last_sweep.is_none_or(|(end_time, duration)| {
            let pause = duration * SWEEP_PAUSE_FACTORS[usize::from(is_for_report)];
            end_time.elapsed() >= pause.min(MAX_SWEEP_PAUSE)
        });
        let recorder = Arc::clone(self);
        let read = run_blocking(move || {
            let start_time = Instant::now();
            recorder.read_counters(is_sweep_due);
            start_time.elapsed()
        });
        let duration = read.await;
        if is_sweep_due {
            state.last_sweep = Some((Instant::now(), duration));
        }
        self.look_up_rules().await?;
        let end_ms = read_system_unix_ms();
        let start_ms = std::mem::replace(&mut state.recorded_until_unix_ms, end_ms);
        let recorder = Arc::clone(self);
        let write = move || recorder.write_traffic([start_ms, end_ms], is_for_report);
        Ok(run_blocking(write).await && is_sweep_due)
    }

    /// Updates `keys` for the rules of `pending`.
    async fn look_up_rules(&self) -> Result<(), ControlStopped> {
        let ids: Vec<_> = (self.pending.lock().iter())
            .map(|(id, traffic)| (*id, traffic.ended_rule.clone()))
            .collect();
        if self.keys.lock().len() > MAX_CACHED_KEY_COUNT {
            let pending = self.pending.lock();
            self.keys.lock().retain(|id, _| pending.contains_key(id));
        }
        for chunk in ids.chunks(MAX_LOOKUP_COUNT).map(<[_]>::to_vec) {
            // The reply waits for the filter, so the meter then has each rule that the node has ended.
            let lookup = self.context.control.call_node(|node, now| {
                let rules = chunk.into_iter().filter_map(|(id, ended_rule)| {
                    ended_rule.or_else(|| Some(node.get_rule(now, id)?.rule))
                });
                rules
                    .map(|rule| attach_global_id(node, rule))
                    .collect::<Vec<_>>()
            });
            for (rule, global_id) in lookup.await? {
                let (id, mut keys) = (rule.decode_id(), self.keys.lock());
                let key = RuleKey {
                    id,
                    global_id: global_id.or_else(|| keys.get(&id)?.global_id),
                    rule: Some(strip_rule(&rule)),
                };
                keys.insert(id, key);
            }
        }
        Ok(())
    }

    /// Moves `pending` and the victims' profiles to the ledger. Returns whether all of it is on disk.
    fn write_traffic(&self, [start_ms, end_ms]: [u64; 2], is_forced: bool) -> bool {
        self.take_rule_traffic();
        let mut ledger = self.lock_ledger();
        let build_row = |(id, traffic): (RuleId, RuleTraffic)| {
            let key = self
                .keys
                .lock()
                .get(&id)
                .cloned()
                .unwrap_or_else(|| RuleKey {
                    id,
                    global_id: None,
                    rule: traffic.ended_rule.as_ref().map(strip_rule),
                });
            (key, traffic.totals)
        };
        let rows = std::mem::take(&mut *self.pending.lock()).into_iter();
        let rows = rows.filter(|(_, traffic)| traffic.totals != PacketTotals::default());
        // The meter notices new traffic within a second, and is read one interval later.
        let earliest_ms = end_ms.saturating_sub(convert_to_millis(METER_INTERVAL) + 1000);
        ledger.add_traffic(
            [start_ms.max(earliest_ms).min(end_ms - 1), end_ms],
            rows.map(build_row).collect(),
            self.context.meter.take_victim_profiles(),
        );
        let result = ledger.save_period(Instant::now(), is_forced);
        (self.context.counters.storage_errors).add_count(result.is_err().into());
        !ledger.has_unsaved_traffic()
    }

    /// Records the last packets of an agent whose control thread has stopped.
    pub(crate) fn write_remaining_traffic(&self) {
        self.read_counters(true);
        self.write_traffic([0, read_system_unix_ms()], true);
    }
}
