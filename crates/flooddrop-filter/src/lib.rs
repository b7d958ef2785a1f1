//! The packet filter: allowlist first, then drop and rate-limit rules.
//!
//! A [`Filter`] holds the rules. Each packet thread classifies through its own [`Worker`].

mod table;
mod worker;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use flooddrop_core::{Action, FilterChange, PacketHeader, RuleId, Sample, Verdict};

use table::Table;
pub use worker::{Worker, WorkerConfig};

/// A number of packets, and the sum of their IP lengths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counter {
    /// The number of packets.
    pub packets: u64,
    /// The number of bytes.
    pub bytes: u64,
}

/// All counted traffic since the filter was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Every packet that passed, `allowed` and `observed` included.
    pub passed: Counter,
    /// Every packet that was dropped.
    pub dropped: Counter,
    /// Packets that matched the allowlist.
    pub allowed: Counter,
    /// Packets that passed because their rule or destination is in observe mode.
    pub observed: Counter,
}

/// The rule that decides a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleMatch {
    /// The rule. Among matching rules of equal precedence, it may be any.
    pub id: RuleId,
    /// The rule's action.
    pub action: Action,
    /// Whether the rule or the destination is in observe mode.
    pub is_observed: bool,
}

impl RuleMatch {
    /// Returns the verdict without regard to rates: a rate limit passes.
    pub fn get_verdict(self) -> Verdict {
        if self.action == Action::Drop && !self.is_observed {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    }
}

/// A shared handle to a rule set and its counters.
#[derive(Clone, Default)]
pub struct Filter(Arc<Mutex<Table>>);

impl Filter {
    /// Creates a filter with no rules, in enforce mode.
    pub fn new() -> Self {
        Self::default()
    }

    /// Applies `changes` atomically. Every batch that a worker starts afterwards sees them.
    pub fn apply(&self, changes: &[FilterChange]) {
        let mut table = self.lock_table();
        for change in changes {
            table.apply(change);
        }
    }

    /// Returns the rule that decides `header`, without sampling or counting.
    pub fn find_rule(&self, header: &PacketHeader) -> Option<RuleMatch> {
        self.lock_table().find_rule(header)
    }

    /// Classifies `headers` against one state of the rules, without sampling or counting.
    pub fn classify(&self, headers: &[PacketHeader]) -> Vec<Verdict> {
        let table = self.lock_table();
        headers
            .iter()
            .map(|header| {
                table
                    .find_rule(header)
                    .map_or(Verdict::Pass, RuleMatch::get_verdict)
            })
            .collect()
    }

    /// Classifies a header that an exporter sampled, and counts it as `weight` packets. Returns
    /// `None` for an allowlisted header.
    pub fn classify_sample(&self, header: &PacketHeader, weight: u32) -> Option<Sample> {
        let mut table = self.lock_table();
        let rule = table.find_rule(header);
        let verdict = rule.map_or(Verdict::Pass, RuleMatch::get_verdict);
        table.count_packet(header, weight, rule, verdict);
        worker::build_sample(header, weight, rule, verdict)
    }

    /// Returns the traffic that the live rule `id` has decided, over all its versions.
    pub fn get_rule_counter(&self, id: RuleId) -> Option<Counter> {
        self.lock_table().get_rule_counter(id)
    }

    /// Returns the totals over all workers.
    pub fn get_totals(&self) -> Totals {
        self.lock_table().totals
    }

    /// Creates the classifier and sampler for one packet thread.
    pub fn create_worker(&self, config: WorkerConfig) -> Worker {
        Worker::new(self.clone(), config)
    }

    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
