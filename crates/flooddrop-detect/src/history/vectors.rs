//! What the site counted for each vector that has no rule yet, when it first counted it.

use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, PacketHeader, Prefix, convert_to_millis};
use serde::{Deserialize, Serialize};

use crate::candidate::{Candidate, Selector};
use crate::protocols::is_reflected;

const MAX_VECTOR_COUNT: usize = 256;
const MAX_SELECTOR_COUNT: usize = 4;
/// A vector that has not been counted for this long has ended. One near the limit of the score is seldom counted.
const RETENTION: Duration = Duration::from_mins(1);
/// A vector is steady if its rate has not doubled for this long.
const MIN_STEADY_DURATION: Duration = Duration::from_secs(3);
/// Resolvers request DNS messages of up to 1,232 bytes, which fill an IPv6 packet of this length.
const MAX_REQUESTED_LENGTH: u16 = 1280;

/// Returns whether `candidate` has packets that no service receives in volume.
pub(crate) fn has_unwanted_packets(candidate: &Candidate) -> bool {
    let is_amplified = |header: &PacketHeader| {
        is_reflected(header) && (header.src_port != 53 || header.length > MAX_REQUESTED_LENGTH)
    };
    candidate.score.has_invalid_packets() || candidate.example_headers.iter().any(is_amplified)
}

/// The site's rates for a candidate at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(clippy::struct_field_names, reason = "the suffix is the unit")]
pub(crate) struct CountedRates {
    pub(crate) matched_pps: u64,
    pub(crate) service_pps: u64,
    pub(crate) handshake_pps: u64,
}

/// What one server remembers of a candidate's vector. The longest memory wins a merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct VectorPast {
    age_ms: u64,
    /// Its rate, if that is steady and a service may receive its packets. Otherwise 0.
    pub(crate) steady_pps: u64,
    /// The first count of a selector that covers the candidate's.
    pub(crate) first_rates: Option<CountedRates>,
}

#[derive(Debug)]
struct VectorEntry {
    signature: Match,
    victim: Prefix,
    first_time: MonotonicTime,
    last_time: MonotonicTime,
    /// When the rate last doubled, and the rate then.
    plateau: (MonotonicTime, u64),
    /// Whether the baseline already had that rate then. A flood verdict removes those samples.
    was_steady: bool,
    /// Whether any of its packets is one that no service receives.
    has_unwanted_packets: bool,
    first_rates: Vec<(Vec<Match>, CountedRates)>,
}

impl VectorEntry {
    fn describes(&self, candidate: &Candidate) -> bool {
        self.victim == candidate.get_victim() && self.signature == candidate.signature
    }

    fn is_steady(&self) -> bool {
        !self.has_unwanted_packets
            && (self.was_steady || self.last_time - self.plateau.0 >= MIN_STEADY_DURATION)
    }

    fn find_first_rates(&self, selector: &Selector) -> Option<CountedRates> {
        let covers_selector = |shapes: &[Match]| {
            (selector.shapes.iter()).all(|own| shapes.iter().any(|shape| shape.covers(own)))
        };
        let mut entries = self.first_rates.iter();
        entries.find_map(|(shapes, rates)| covers_selector(shapes).then_some(*rates))
    }
}

#[derive(Debug, Default)]
pub(crate) struct VectorHistory {
    entries: Vec<VectorEntry>,
}

impl VectorHistory {
    /// Records the site's `rates` for `candidate`, which had `baseline_pps` a few seconds ago.
    pub(crate) fn record_count(
        &mut self,
        now: MonotonicTime,
        candidate: &Candidate,
        rates: CountedRates,
        baseline_pps: u64,
    ) {
        self.entries
            .retain(|entry| now - entry.last_time < RETENTION);
        let is_new = !self.entries.iter().any(|entry| entry.describes(candidate));
        if is_new && self.entries.len() < MAX_VECTOR_COUNT {
            self.entries.push(VectorEntry {
                signature: candidate.signature.clone(),
                victim: candidate.get_victim(),
                first_time: now,
                last_time: now,
                plateau: (now, 0),
                was_steady: false,
                has_unwanted_packets: false,
                first_rates: Vec::new(),
            });
        }
        let Some(entry) = (self.entries.iter_mut()).find(|entry| entry.describes(candidate)) else {
            return;
        };
        entry.last_time = now;
        if rates.matched_pps / 2 > entry.plateau.1 {
            entry.plateau = (now, rates.matched_pps);
            entry.was_steady = rates.matched_pps / 2 <= baseline_pps;
        }
        entry.has_unwanted_packets |= has_unwanted_packets(candidate);
        let selector = &candidate.selector;
        if selector.sources.is_empty()
            && selector.destinations.len() == 1
            && entry.first_rates.len() < MAX_SELECTOR_COUNT
            && entry.find_first_rates(selector).is_none()
        {
            entry.first_rates.push((selector.shapes.clone(), rates));
        }
    }

    /// Forgets the vector of `candidate`, which has got a rule.
    pub(crate) fn remove_vector(&mut self, candidate: &Candidate) {
        self.entries.retain(|entry| !entry.describes(candidate));
    }

    pub(crate) fn list_steady_victims(&self, now: MonotonicTime) -> Vec<Prefix> {
        (self.entries.iter())
            .filter(|entry| entry.is_steady() && now - entry.last_time < RETENTION)
            .map(|entry| entry.victim)
            .collect()
    }

    pub(crate) fn get_past(&self, now: MonotonicTime, candidate: &Candidate) -> Option<VectorPast> {
        let entry = (self.entries.iter())
            .find(|entry| entry.describes(candidate) && now - entry.last_time < RETENTION)?;
        Some(VectorPast {
            age_ms: convert_to_millis(now - entry.first_time),
            steady_pps: entry.plateau.1 * u64::from(entry.is_steady()),
            first_rates: entry.find_first_rates(&candidate.selector),
        })
    }
}
