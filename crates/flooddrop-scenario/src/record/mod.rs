//! What agents and launchers record during a run. The scorer reads nothing else.

mod event;
mod file;
mod host;
mod reducer;

use std::hash::{BuildHasher, Hash};

use flooddrop_core::tcp_flags::{ACK, RST, SYN};
use flooddrop_core::{
    Action, Connection, ConnectionSet, Match, Origin, PacketHeader, Revision, RuleId, SiteId,
};
use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};

pub use self::event::{convert_event, convert_log_change};
pub use self::file::{RecordWriter, read_records};
pub use self::host::{CpuTime, HostCounters, HostDescription};
pub(crate) use self::reducer::compute_revision_digest;
pub use self::reducer::{RecordReducer, RevisionRun};

/// The time between an agent's [`CounterRecord`] records.
pub const COUNTER_INTERVAL_S: f64 = 0.5;

/// A filter passes one in this many of the packets that a rule drops partially.
pub const PASSED_ACK_INTERVAL: usize = 256;

/// A record with its time: Unix seconds in a file, and seconds from time 0 once read.
pub type Timed<T> = (f64, T);

/// What a rule does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuleDefinition {
    pub action: Action,
    pub matcher: Match,
}

impl RuleDefinition {
    /// Returns whether the reference matcher applies the rule to `header`.
    pub fn applies_to(&self, header: &PacketHeader) -> bool {
        if self.action == Action::Allow {
            self.matcher.allows(header)
        } else {
            self.matcher.matches(header)
        }
    }

    /// Returns whether a filter passes a few packets like the matching `header`. It does so for ACKs
    /// that are dropped for having no connection, so that the host resets flows that moved to it.
    pub fn drops_partially(&self, header: &PacketHeader) -> bool {
        let is_unconnected = |states: ConnectionSet| {
            states.contains(Connection::New) && ConnectionSet::UNCONNECTED.covers(states)
        };
        self.action == Action::Drop
            && self.matcher.connection.is_some_and(is_unconnected)
            && header
                .get_tcp_flags()
                .is_some_and(|flags| flags & (ACK | SYN | RST) == ACK)
    }

    pub fn compute_digest(&self) -> u32 {
        compute_digest(self)
    }
}

/// Hashes `value` identically in every process of one executable.
pub fn compute_hash(value: &impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

pub fn compute_digest(value: &impl Hash) -> u32 {
    (compute_hash(value) >> 32) as u32
}

/// One version of a rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleRecord {
    pub id: RuleId,
    pub version: u32,
    pub origin: Origin,
    /// The author's site.
    pub site: SiteId,
    /// Whether this version was announced as an update.
    pub is_update: bool,
    /// Covers every field of the rule.
    pub content_digest: u32,
    /// False while the server only observes the rule.
    pub is_enforced: bool,
    /// See [`RuleDefinition::compute_digest`].
    pub digest: u32,
    /// Omitted for churn rules, which match no flow and are nearly all of a large run's rules.
    pub definition: Option<Box<RuleDefinition>>,
}

impl RuleRecord {
    /// Hashes the fields that are the same on every server.
    pub(crate) fn compute_identity(&self) -> u64 {
        compute_hash(&(self.id, self.version, self.digest, self.content_digest))
    }
}

/// The size and an order-independent hash of a set of rule versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleSetDigest {
    pub rule_count: u64,
    hash_sum: u64,
}

impl RuleSetDigest {
    pub fn add_rule(&mut self, rule: &RuleRecord) {
        self.rule_count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(rule.compute_identity());
    }

    pub fn remove_rule(&mut self, rule: &RuleRecord) {
        self.rule_count -= 1;
        self.hash_sum = self.hash_sum.wrapping_sub(rule.compute_identity());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EndReason {
    Withdraw,
    Expire,
    Merge(RuleId),
}

/// A change to one server's filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A rule was created or updated.
    Upsert(RuleRecord),
    End {
        id: RuleId,
        reason: EndReason,
    },
    /// A rule was refused at the rule limit.
    Refuse(Origin),
    /// All rules were replaced.
    Snapshot {
        /// The rules other than churn rules.
        rules: Vec<RuleRecord>,
        /// Covers all global rules.
        digest: RuleSetDigest,
    },
    /// The policy, which has a rule limit, or a suppression changed.
    Setting {
        digest: u32,
        rule_limit: Option<u32>,
    },
    /// Any other change.
    Other,
}

impl Change {
    /// Returns the rules that the change installs.
    pub(crate) fn list_rules(&self) -> &[RuleRecord] {
        match self {
            Self::Upsert(rule) => std::slice::from_ref(rule),
            Self::Snapshot { rules, .. } => rules,
            _ => &[],
        }
    }
}

/// What a server has lost to a fault that only the simulator injects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateLoss {
    /// Its high-water mark. It may resume at an older revision, but not with an ended rule.
    Mark,
    /// Writes to its disk, which alone records that a local rule ended there while peers kept it.
    Disk,
    /// Both, while a quorum of its peers lacked the same changes. No promise covers this.
    Unrecoverable,
}

/// Generated packets of one flow. Thinned packets count once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowCounts {
    pub classified: u64,
    pub dropped: u64,
}

/// What one agent counted since its previous record of this type.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CounterRecord {
    pub duration_s: f64,
    pub flows: Vec<FlowCounts>,
    pub allowlisted_dropped_packets: u64,
    /// Packets that were due while the packet thread was too far behind to generate them.
    pub skipped_packets: u64,
    pub site_datagrams: u64,
    pub site_bytes: u64,
    /// The CPU time of all threads other than the packet thread.
    pub agent_cpu_s: f64,
    /// The resident set, less the generator's tables.
    pub agent_memory_bytes: u64,
    /// What the threads other than the packet thread caused to be written to disk.
    pub agent_written_bytes: u64,
}

impl CounterRecord {
    pub fn new(flow_count: usize) -> Self {
        Self {
            flows: vec![FlowCounts::default(); flow_count],
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AgentRecord {
    /// A process started, with an empty filter.
    Start,
    Event {
        revision: Option<Revision>,
        change: Change,
    },
    Counters(Box<CounterRecord>),
    StateLoss(StateLoss),
    /// The server enforces the allowlist and policy of this revision, but no global drop rule.
    PeerState(Revision),
    /// Stands for the events of these revisions.
    Revisions(RevisionRun),
    /// Follows each [`CounterRecord`] of a process, and covers the same time.
    Footprint {
        /// The anonymous part of the resident set, less the generator's tables.
        agent_private_bytes: u64,
        /// The CPU time of the packet thread, which also records.
        harness_cpu_s: f64,
    },
}

impl AgentRecord {
    /// Returns the last revision that the record applies.
    pub(crate) fn get_revision(&self) -> Option<Revision> {
        match self {
            Self::Event { revision, .. } => *revision,
            Self::Revisions(run) => Some(run.get_last()),
            _ => None,
        }
    }
}

/// A write request of the churn client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordedRequest {
    Create {
        digest: u32,
    },
    Update {
        id: RuleId,
        digest: u32,
    },
    Withdraw {
        id: RuleId,
    },
    SetPolicy {
        digest: u32,
    },
    /// Any other write of an operator.
    Other,
    /// Creates or renews an automatic rule.
    Propose {
        digest: u32,
    },
}

/// The API's reply to a saved write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub id: RuleId,
    pub version: u32,
    pub revision: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordedOutcome {
    Saved(Receipt),
    /// A live rule made the proposal unnecessary.
    Covered,
    /// Status 404: the rule had ended.
    NotFound,
    /// Status 409: the rule limit.
    Refused,
    /// Status 503, or no reply: the write may have been saved.
    Unavailable,
    /// Any other status, such as 429 under overload.
    UnexpectedStatus(u16),
}

/// A request and its outcome. The record's time is that of the reply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedWrite {
    /// The agent that received the request.
    pub node: usize,
    pub latency_s: f64,
    /// The lifetime of the rule that it writes.
    pub ttl_s: f64,
    pub request: RecordedRequest,
    pub outcome: RecordedOutcome,
}

/// The resources of one node's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    pub resident_bytes: u64,
    pub disk_bytes: u64,
    pub file_descriptor_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HostRecord {
    FaultStart {
        fault_index: usize,
        nodes: Vec<usize>,
    },
    FaultEnd {
        fault_index: usize,
    },
    /// A node exited without a fault.
    NodeExit {
        description: String,
    },
    Operation(RecordedWrite),
    /// A change that the replicas' disks hold at the end. The time is that of its commit, if known.
    FinalLogEntry {
        revision: Revision,
        change: Change,
    },
    Resources {
        node: usize,
        resources: Resources,
    },
    /// The load of all the host's cores since the previous record of this type.
    CpuLoad {
        busy_percent: f64,
    },
    /// The launcher is about to stop its nodes.
    End,
    /// Precedes a launcher's other records.
    Host(Box<HostDescription>),
    HostCounters {
        /// The first of the host's nodes.
        first_node: usize,
        counters: Box<HostCounters>,
    },
    /// A replica became the leader.
    NewLeader {
        node: usize,
    },
}
