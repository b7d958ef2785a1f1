//! The node's part of each round: digests, elections and totals, beside the detector's summary.
//!
//! A role is given to the contributor with the highest score. Its holder was therefore running a
//! few milliseconds ago, and a dead or paused server loses its roles without any timeout.

use std::collections::BTreeSet;

use flooddrop_core::{MergeableSummary, Revision, ServerId, ValueError, get_rendezvous_score};
use flooddrop_detect::Summary;
use flooddrop_log::Cursor;
use flooddrop_upstream::UpstreamSummary;
use serde::{Deserialize, Serialize};

use crate::format::{decode_prefix, decode_value, encode_into};
use crate::lost_time::SiteTime;
use crate::overrides::OverrideVersion;

/// A server's claim to a role. The highest wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RoleClaim {
    score: [u8; 2],
    pub(crate) server: ServerId,
}

impl RoleClaim {
    pub(crate) fn new(role_key: u64, server: ServerId) -> Self {
        let [first, second, ..] = get_rendezvous_score(role_key, server).to_be_bytes();
        Self {
            score: [first, second],
            server,
        }
    }
}

/// The hash of a server's local rules and site overrides.
pub(crate) type Digest = [u8; 4];

/// A server from which peers with another digest can fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DigestHolder {
    pub(crate) claim: RoleClaim,
    pub(crate) digest: Digest,
}

/// A position in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    epoch: u64,
    pub(crate) revision: Revision,
}

impl Position {
    /// Returns whether this is a later revision of the epoch of `other`.
    pub(crate) fn is_after(self, other: Self) -> bool {
        self.epoch == other.epoch && self.revision > other.revision
    }

    pub(crate) const fn with_revision(self, revision: Revision) -> Self {
        Self { revision, ..self }
    }
}

impl From<Cursor> for Position {
    fn from(cursor: Cursor) -> Self {
        Self {
            epoch: cursor.epoch,
            revision: cursor.revision,
        }
    }
}

/// Sums over the contributors of a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteTotals {
    /// The servers that are ready.
    pub ready_count: u64,
    /// The servers that are connected to the log.
    pub log_connected_count: u64,
    /// The traffic that the servers last reported.
    pub rates: TrafficRates,
}

/// Packet and bit rates at a filter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficRates {
    /// Passed packets per second.
    pub passed_pps: u64,
    /// Dropped packets per second.
    pub dropped_pps: u64,
    /// Passed bits per second.
    pub passed_bps: u64,
    /// Dropped bits per second.
    pub dropped_bps: u64,
    /// Packets per second that pass because the rule that matches them is only observed.
    pub observed_pps: u64,
    /// Packets per second that pass and that a suppression hides from detection.
    pub suppressed_pps: u64,
    /// Packets per second that the allowlist matches.
    pub allowed_pps: u64,
}

impl SiteTotals {
    fn add_totals(&mut self, other: &Self) {
        for (sum, value) in [
            (&mut self.ready_count, other.ready_count),
            (&mut self.log_connected_count, other.log_connected_count),
            (&mut self.rates.passed_pps, other.rates.passed_pps),
            (&mut self.rates.dropped_pps, other.rates.dropped_pps),
            (&mut self.rates.passed_bps, other.rates.passed_bps),
            (&mut self.rates.dropped_bps, other.rates.dropped_bps),
            (&mut self.rates.observed_pps, other.rates.observed_pps),
            (&mut self.rates.suppressed_pps, other.rates.suppressed_pps),
            (&mut self.rates.allowed_pps, other.rates.allowed_pps),
        ] {
            *sum = sum.saturating_add(value);
        }
    }
}

/// Every field merges by maximum, except `min_revision`, the counts and the sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ControlSummary {
    /// The holder of the latest change, by round and then by rule count.
    pub(crate) newest_holder: ((u64, usize), DigestHolder),
    /// The holder of a digest drawn anew each round, so that every server's rules spread.
    pub(crate) random_holder: (u8, DigestHolder),
    /// A server that is connected to the log and is not a relay. It rotates.
    pub(crate) publisher: Option<RoleClaim>,
    /// The server that every server names as the author of this round's local rules.
    pub(crate) author: RoleClaim,
    /// The server that is furthest in the log, among those that have reached their marks.
    pub(crate) log_holder: Option<(Position, RoleClaim)>,
    /// Whether the log has recently refused a proposal because of a limit.
    pub(crate) is_log_full: bool,
    /// Whether a server hears an aggregator of the exchange between sites.
    pub(crate) has_aggregator: bool,
    pub(crate) site_time: SiteTime,
    pub(crate) min_revision: Revision,
    pub(crate) totals: SiteTotals,
    /// The servers that would answer a restarted peer with a report of their state.
    pub(crate) report_count: u64,
    pub(crate) alert_flags: u64,
    pub(crate) override_version: OverrideVersion,
    /// The servers of the site that run another release, and so take no part in this round.
    pub(crate) other_version_servers: BTreeSet<ServerId>,
}

/// What the servers of a site exchange each round.
#[derive(Clone, Debug)]
pub(crate) struct SiteSummary {
    pub(crate) control: ControlSummary,
    pub(crate) traffic: Summary,
    /// Present from feature level 4, at a site with `uplink_bps` or a router.
    pub(crate) upstream: Option<Box<UpstreamSummary>>,
}

impl MergeableSummary for SiteSummary {
    fn get_first_recipient(&self) -> Option<ServerId> {
        self.traffic.get_first_recipient()
    }

    fn merge(&mut self, other: &Self) {
        self.traffic.merge(&other.traffic);
        if let Some(upstream) = &other.upstream {
            self.upstream.get_or_insert_default().merge(upstream);
        }
        let (own, other) = (&mut self.control, &other.control);
        own.newest_holder = own.newest_holder.max(other.newest_holder);
        own.random_holder = own.random_holder.max(other.random_holder);
        own.publisher = own.publisher.max(other.publisher);
        own.author = own.author.max(other.author);
        own.log_holder = own.log_holder.max(other.log_holder);
        own.is_log_full |= other.is_log_full;
        own.has_aggregator |= other.has_aggregator;
        own.site_time = own.site_time.max(other.site_time);
        own.min_revision = own.min_revision.min(other.min_revision);
        own.totals.add_totals(&other.totals);
        own.report_count = own.report_count.saturating_add(other.report_count);
        own.alert_flags |= other.alert_flags;
        own.override_version = own.override_version.max(other.override_version);
        own.other_version_servers
            .extend(&other.other_version_servers);
    }

    fn compact(&mut self) {
        self.traffic.compact();
        if let Some(upstream) = &mut self.upstream {
            upstream.compact();
        }
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        encode_into(&self.control, buffer);
        match &self.upstream {
            None => self.traffic.encode(buffer),
            Some(upstream) => {
                self.traffic.encode_with_extension(buffer);
                encode_into(upstream, buffer);
            }
        }
    }

    fn decode(bytes: &[u8]) -> Result<Self, ValueError> {
        let (control, remainder) = decode_prefix(bytes).ok_or_else(|| {
            ValueError::new(
                "the summary's control section is malformed or has another format version",
            )
        })?;
        let (traffic, remainder) = Summary::decode_prefix(remainder)?;
        let upstream = decode_value(remainder);
        if upstream.is_none() && !remainder.is_empty() {
            return Err(ValueError::new(
                "the summary's upstream section is malformed or has another format version",
            ));
        }
        Ok(Self {
            control,
            traffic,
            upstream,
        })
    }
}
