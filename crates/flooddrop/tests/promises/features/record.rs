//! What the clients of the feature workload sent and got back. Times are Unix milliseconds.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) enum Kind {
    /// A feed of up to 6,000 rules, which is uploaded and written in steps.
    LargeFeed,
    /// A feed that changes so seldom that each version has a past verdict.
    SlowFeed,
    /// A feed of `dns_name` and `payload` rules.
    ConditionFeed,
    LargeSet,
    SmallSet,
    /// Imports whose rules expire together.
    Import,
    /// Batches of creations that overload the log. A version is one expiring rule of its batch.
    Batch,
    /// In this and the following kinds, a version either creates one item or removes it.
    Rule,
    Token,
    Host,
}

impl Kind {
    /// Returns whether a version ends by its TTL, and not by the next version.
    pub(crate) const fn has_ttl(self) -> bool {
        matches!(self, Self::Import | Self::Batch)
    }
}

/// Something that one client replaces by versions 1, 2, 3 and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Register {
    pub(crate) kind: Kind,
    /// Unique among all registers, and part of their addresses and names.
    pub(crate) number: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) enum Outcome {
    Saved {
        revision: u64,
    },
    /// The reply says that nothing was saved.
    Refused {
        status: u16,
    },
    Unknown,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct VersionWrite {
    pub(crate) register: Register,
    pub(crate) version: u16,
    /// Whether it only removes the previous version's item, and so is urgent.
    pub(crate) is_removal: bool,
    pub(crate) time: Range<u64>,
    /// The agent that replied.
    pub(crate) agent: usize,
    pub(crate) attempt_count: usize,
    /// The number of replies with status 429.
    pub(crate) overload_count: usize,
    pub(crate) outcome: Outcome,
}

impl VersionWrite {
    pub(crate) fn get_revision(&self) -> Option<u64> {
        match self.outcome {
            Outcome::Saved { revision } => Some(revision),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) enum Item {
    /// The first entry of this version and of no other, or its rule, token or host.
    First(u16),
    /// The last entry of this version.
    Last(u16),
    /// A packet that every version drops. In a feed, each does so with another rule.
    Stable,
    /// An allowlisted packet that a drop rule of this version matches.
    Allowlisted(u16),
}

/// One `GET /v1/status`, and then the requests that show which items are in force.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Reading {
    /// An index in `fleet.json`, or from `REPLICAS.end` on an enrolled host.
    pub(crate) agent: usize,
    pub(crate) time: Range<u64>,
    pub(crate) is_ready: bool,
    pub(crate) revision: u64,
    /// With `true`, the packet is dropped, the token accepted or the host listed.
    pub(crate) items: Vec<(Register, Item, bool)>,
}

/// A customer's creation or withdrawal of a rule.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct QuotaWrite {
    pub(crate) time: Range<u64>,
    pub(crate) is_creation: bool,
    pub(crate) status: u16,
}

/// A search for a change that the agent had applied.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct HistorySearch {
    pub(crate) agent: usize,
    pub(crate) time: Range<u64>,
    pub(crate) write: VersionWrite,
    pub(crate) is_found: bool,
    /// By `has_omissions` or `recorded_since_unix_ms`.
    pub(crate) is_marked_incomplete: bool,
}

/// The answer of `explain` for an earlier time.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct PastVerdict {
    pub(crate) agent: usize,
    pub(crate) at_ms: u64,
    pub(crate) reply_ms: u64,
    pub(crate) register: Register,
    pub(crate) version: u16,
    pub(crate) is_dropped: bool,
    pub(crate) warnings: Vec<String>,
}

/// The answer to a `top` or capture request for one site.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Inspection {
    pub(crate) agent: usize,
    pub(crate) time: Range<u64>,
    pub(crate) is_capture: bool,
    pub(crate) server_count: usize,
    /// The packets or rows that the request's match excludes.
    pub(crate) unmatched_count: usize,
    pub(crate) warnings: Vec<String>,
}

/// The answers of `report` for the time since `since_ms`.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Totals {
    pub(crate) time: Range<u64>,
    pub(crate) since_ms: u64,
    /// Of the rule that matches the counted traffic.
    pub(crate) packet_count: u64,
    /// Whether the report says that a server with traffic did not answer.
    pub(crate) has_missing_servers: bool,
    /// Whether it says that a server has counted only since a later time.
    pub(crate) has_lost_shares: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Incident {
    pub(crate) victim: String,
    pub(crate) started_at_unix_ms: u64,
    pub(crate) ended_at_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MissingServer {
    pub(crate) name: String,
}

/// The part of a report of all incidents that the checker reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IncidentReport {
    pub(crate) until_unix_ms: u64,
    pub(crate) complete_since_unix_ms: Option<u64>,
    pub(crate) unreachable_sites: Vec<String>,
    pub(crate) missing_servers: Vec<MissingServer>,
    pub(crate) incidents: Vec<Incident>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct FeatureRecord {
    /// Each write is recorded before its first attempt, with an unknown outcome.
    pub(crate) writes: Vec<VersionWrite>,
    pub(crate) readings: Vec<Reading>,
    /// The time of a running host's revocation, and its revision at least 6 s later.
    pub(crate) revoked_hosts: Vec<(u64, u64)>,
    /// Each path that the customer has read, with each string of its replies.
    pub(crate) customer_strings: BTreeSet<(String, String)>,
    /// Requests that their token does not permit, with the reply's status.
    pub(crate) forbidden_requests: Vec<(String, u16)>,
    pub(crate) quota_writes: Vec<QuotaWrite>,
    pub(crate) history_searches: Vec<HistorySearch>,
    pub(crate) past_verdicts: Vec<PastVerdict>,
    pub(crate) inspections: Vec<Inspection>,
    pub(crate) totals: Vec<Totals>,
    pub(crate) incident_reports: Vec<IncidentReport>,
    /// The victim and status of each attack that an agent has listed.
    pub(crate) attack_statuses: BTreeSet<(String, String)>,
    pub(crate) request_count: usize,
}

impl FeatureRecord {
    pub(crate) fn list_writes(
        &self,
        register: Register,
    ) -> impl DoubleEndedIterator<Item = &VersionWrite> {
        let writes = self.writes.iter();
        writes.filter(move |write| write.register == register)
    }

    pub(crate) fn format_totals(&self) -> String {
        let writes = || self.writes.iter();
        format!(
            "features: {} requests, {} versions, {} saved, {} retried, {} overloaded, {} readings",
            self.request_count,
            self.writes.len(),
            writes().filter_map(VersionWrite::get_revision).count(),
            writes().filter(|write| write.attempt_count > 1).count(),
            writes().filter(|write| write.overload_count > 0).count(),
            self.readings.len(),
        )
    }
}
