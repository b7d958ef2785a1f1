//! Measures, for reports, what each rule decides and what reaches each victim at this server.
//!
//! A server counts only its own packets, so a sum over servers has each packet once. Nothing runs
//! while no rule matches and no attack goes on. `journal/reports.md` has the design.

mod rules;
mod totals;
mod victims;

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use flooddrop_core::{Origin, Prefix, RuleId, Sample, Verdict};
use flooddrop_filter::{DataPlane, Totals};
use flooddrop_node::{Event, EventKind, PolicyChange};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::rules::RuleMeter;
pub use self::rules::RuleTraffic;
pub use self::totals::{PacketTotals, TopTotals};
use self::victims::VictimMeter;
pub use self::victims::{PortKey, TrafficProfile};

/// The time between two readings while there is traffic to count.
pub const METER_INTERVAL: Duration = Duration::from_secs(2);
/// A change of the filter waits for about this many counters, which take under a millisecond.
/// Beyond that it waits only for those that have had packets before.
pub(crate) const MAX_BLOCKING_READ_COUNT: usize = 2048;
/// Bounds the memory if nothing takes the samples.
const MAX_SAMPLED_RULE_COUNT: usize = 16_384;

#[derive(Default)]
struct SampledTraffic {
    rules: HashMap<RuleId, PacketTotals>,
    victims: VictimMeter,
}

/// The traffic that no report has stored yet.
#[derive(Default)]
pub struct TrafficMeter {
    /// The control thread takes only this lock, which nobody holds while reading a counter.
    samples: Mutex<SampledTraffic>,
    rules: Mutex<RuleMeter>,
    /// The data plane's dropped and observed packets at the latest maintenance.
    matched_packets: AtomicU64,
    activity: Notify,
}

impl TrafficMeter {
    pub(crate) fn add_samples(&self, samples: &[Sample]) {
        let mut traffic = self.samples.lock();
        for sample in samples {
            traffic.victims.add_sample(sample);
            if let Some(id) = sample.rule
                && traffic.rules.len() < MAX_SAMPLED_RULE_COUNT
            {
                let totals = traffic.rules.entry(id).or_default();
                *match sample.verdict {
                    Verdict::Drop => &mut totals.dropped_packets,
                    Verdict::Pass => &mut totals.passed_packets,
                } += u64::from(sample.weight);
            }
        }
    }

    /// Ends [`Self::wait_for_activity`] if there is anything to count. Call it once a second.
    pub(crate) fn check_activity(&self, totals: &Totals) {
        let matched = (totals.dropped.packets).wrapping_add(totals.observed.packets);
        let sampled = self.samples.lock();
        if self.matched_packets.swap(matched, Ordering::Relaxed) != matched
            || !sampled.rules.is_empty()
            || sampled.victims.has_profiles()
        {
            self.activity.notify_one();
        }
    }

    /// Reads the counters that `events` are about to end, or whose mode they may change.
    pub(crate) fn prepare_changes(&self, data_plane: &dyn DataPlane, events: &[Event]) {
        let mut changes_all_rules = false;
        for event in events {
            let (rule, has_ended) = match &event.kind {
                EventKind::Withdraw(rule)
                | EventKind::Expire(rule)
                | EventKind::Merge { rule, .. } => (rule, true),
                EventKind::Update(entry) if entry.rule.decode_origin() != Origin::Automatic => {
                    (&entry.rule, false)
                }
                EventKind::Policy(change) => match &**change {
                    PolicyChange::RuleMode(entry) => (&entry.rule, false),
                    PolicyChange::Replaced { .. } | PolicyChange::Modes(_) => {
                        changes_all_rules = true;
                        continue;
                    }
                    _ => continue,
                },
                kind => {
                    changes_all_rules |= matches!(kind, EventKind::Snapshot { .. });
                    continue;
                }
            };
            let (id, mut rules) = (rule.decode_id(), self.rules.lock());
            if (events.len() <= MAX_BLOCKING_READ_COUNT || rules.has_reading(id))
                && !(has_ended && rule.is_allowlist_entry())
            {
                self.read_counter(&mut rules, data_plane, id);
                if has_ended && rules.has_reading(id) {
                    rules.traffic.entry(id).or_default().ended_rule = Some(rule.clone());
                    self.activity.notify_one();
                }
            }
        }
        if changes_all_rules {
            let all_ids = (data_plane.get_filter()).list_rule_ids(MAX_BLOCKING_READ_COUNT);
            let ids = all_ids.unwrap_or_else(|| {
                let mut ids = self.list_sampled_ids();
                ids.extend((self.rules.lock().iter_read_ids()).take(MAX_BLOCKING_READ_COUNT));
                ids
            });
            self.read_counters(data_plane, ids);
        }
    }

    fn list_sampled_ids(&self) -> Vec<RuleId> {
        self.samples.lock().rules.keys().copied().collect()
    }

    fn read_counter(&self, rules: &mut RuleMeter, data_plane: &dyn DataPlane, id: RuleId) {
        let take_samples = || self.samples.lock().rules.remove(&id).unwrap_or_default();
        rules.read_counter(data_plane, id, take_samples);
    }

    fn read_counters(&self, data_plane: &dyn DataPlane, ids: Vec<RuleId>) {
        for id in ids {
            self.read_counter(&mut self.rules.lock(), data_plane, id);
        }
    }

    /// Reads the counters of the rules that have had a sample.
    pub fn read_sampled_counters(&self, data_plane: &dyn DataPlane) {
        let ids = self.list_sampled_ids();
        self.read_counters(data_plane, ids.clone());
        // The rules that have ended remain.
        let mut sampled = self.samples.lock();
        for id in ids {
            sampled.rules.remove(&id);
        }
    }

    /// Reads every rule's counter, in time proportional to the number of rules.
    pub fn read_all_counters(&self, data_plane: &dyn DataPlane) {
        let filter = data_plane.get_filter();
        let ids = filter.list_rule_ids(usize::MAX).unwrap_or_default();
        self.read_counters(data_plane, ids);
        let read_ids: Vec<_> = self.rules.lock().iter_read_ids().collect();
        for id in read_ids {
            let mut rules = self.rules.lock();
            if filter.get_rule_state(id).is_none() {
                rules.remove_reading(id);
            }
        }
    }

    /// Returns what the counters have gained since the previous call, as far as they were read.
    pub fn take_rule_traffic(&self) -> HashMap<RuleId, RuleTraffic> {
        std::mem::take(&mut self.rules.lock().traffic)
    }

    /// Returns the sampled traffic to each victim since the previous call.
    pub fn take_victim_profiles(&self) -> HashMap<Prefix, TrafficProfile> {
        self.samples.lock().victims.take_profiles()
    }

    /// Sets the destinations that get a profile.
    pub fn set_victims(&self, victims: BTreeSet<Prefix>) {
        self.samples.lock().victims.set_victims(victims);
    }

    /// Returns once a rule has matched, or a victim has had a sample, since the previous call.
    pub async fn wait_for_activity(&self) {
        self.activity.notified().await;
    }
}
