//! The keys of the exchange between sites, as a site's query and tally carry them.

use flooddrop_core::{PacketHeader, Prefix};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::merge_items;
use crate::suspect::Suspect;

/// The buckets of a site's sketch of rare packets.
pub(crate) const BUCKET_COUNT: usize = 64;
pub(crate) const MAX_KEY_COUNT: usize = 256;
/// The most headers in a tally, and the most keys that they belong to.
pub(crate) const MAX_HEADER_COUNT: usize = 160;
pub(crate) const MAX_HEADER_KEY_COUNT: usize = 4;

/// Why sites may drop a key's suspects below their own thresholds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Confirmation {
    /// Whether some site has a rule of its own for the key.
    pub has_site_rule: bool,
    /// The excess summed over all sites, or 0 unless most of it is at sites with evidence of a flood.
    pub total_pps: u64,
}

impl Confirmation {
    /// A total of this percentage of the fleet's threshold confirms a key.
    pub(crate) const TOTAL_PERCENT: u64 = 90;

    /// Returns whether the total confirms a key with the fleet threshold `threshold_pps`.
    pub fn reaches_threshold(self, threshold_pps: u64) -> bool {
        crate::volume::scale_count(self.total_pps, 100, threshold_pps) >= Self::TOTAL_PERCENT
    }
}

/// What an aggregator knows about one destination prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyState {
    /// The key: the prefix that covers the destinations of each suspect.
    pub victim: Prefix,
    /// The matches that every site counts.
    pub suspects: Vec<Suspect>,
    /// What the sites have reported.
    pub confirmation: Confirmation,
}

impl KeyState {
    /// The most suspects of one key.
    pub const MAX_SUSPECT_COUNT: usize = 64;
    /// Their largest encoded size together.
    pub const MAX_SUSPECT_BYTES: usize = 8192;

    /// Creates the state of a key whose suspects the site already knows.
    pub(crate) const fn from_confirmation(victim: Prefix, confirmation: Confirmation) -> Self {
        Self {
            victim,
            suspects: Vec::new(),
            confirmation,
        }
    }

    /// Returns whether the suspects are valid, belong to the key and are within its limits.
    pub fn is_valid(&self) -> bool {
        let sizes = self.suspects.iter().map(Suspect::get_encoded_size);
        self.suspects.len() <= Self::MAX_SUSPECT_COUNT
            && sizes.sum::<usize>() <= Self::MAX_SUSPECT_BYTES
            && (self.suspects.iter())
                .all(|suspect| suspect.is_valid() && suspect.get_victim() == self.victim)
    }
}

/// The counts for the union of one key's suspects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyTally {
    /// The rates that a drop rule matches, and that none does.
    pub(crate) dropped_pps: u64,
    pub(crate) passed_pps: u64,
    /// The matching part of `Tally::normal_total`.
    pub(crate) normal_packets: u64,
}

/// A passing sample that a key's suspects match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyHeader {
    pub(crate) key_index: usize,
    /// A challenged flood must not displace the headers of a smaller vector.
    pub(crate) is_limited: bool,
    pub(crate) age_ms: u64,
    pub(crate) header: PacketHeader,
}

/// The part of a tally that serves the exchange between sites.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FleetTally {
    /// In the order of the query's keys.
    pub(crate) keys: Vec<KeyTally>,
    pub(crate) headers: Vec<KeyHeader>,
    /// In a status query: the counts of the site's sketch of rare packets.
    pub(crate) rare_counts: Vec<u16>,
}

impl FleetTally {
    pub(crate) fn merge(&mut self, other: &Self) {
        merge_items(&mut self.keys, &other.keys, |own, other| {
            own.dropped_pps = own.dropped_pps.saturating_add(other.dropped_pps);
            own.passed_pps = own.passed_pps.saturating_add(other.passed_pps);
            own.normal_packets = own.normal_packets.saturating_add(other.normal_packets);
        });
        merge_items(&mut self.rare_counts, &other.rare_counts, |own, other| {
            *own = own.saturating_add(*other);
        });
        if !other.headers.is_empty() {
            self.headers.extend(&other.headers);
            self.limit_headers(MAX_HEADER_COUNT);
        }
    }

    /// Keeps equally many of the newest headers of the first keys.
    pub(crate) fn limit_headers(&mut self, max_count: usize) {
        self.headers.sort_unstable();
        let groups = self
            .headers
            .chunk_by(|left, right| left.key_index == right.key_index);
        let groups = groups.take(MAX_HEADER_KEY_COUNT).collect_vec();
        let kept = groups
            .iter()
            .flat_map(|group| group.iter().take(max_count / groups.len()));
        self.headers = kept.copied().collect();
    }

    /// Returns the headers of the key at `key_index`, oldest first.
    pub(crate) fn list_headers(&self, key_index: usize) -> Vec<&PacketHeader> {
        let entries = self
            .headers
            .iter()
            .rev()
            .filter(|entry| entry.key_index == key_index);
        entries.map(|entry| &entry.header).collect()
    }

    pub(crate) const fn is_valid(&self) -> bool {
        self.keys.len() <= MAX_KEY_COUNT
            && self.headers.len() <= MAX_HEADER_COUNT
            && self.rare_counts.len() <= BUCKET_COUNT
    }
}
