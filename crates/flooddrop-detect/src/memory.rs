//! The vectors that have recently got drop rules, so that their next victims need less evidence.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, PacketHeader};

use crate::candidate::{Candidate, Selector};
use crate::prefix_set::PrefixSet;

/// Twice the attacks that a site must handle at once.
const MAX_VECTOR_COUNT: usize = 256;
/// A vector is forgotten this long after its last new rule. It spans the pauses of a pulsed attack.
const RETENTION: Duration = Duration::from_secs(30);
/// For this long after the site has refused a vector at some destinations, they are mined in full.
const REFUSAL_RETENTION: Duration = Duration::from_secs(3);
/// A longer pause between new rules ends the spread of a vector.
const MAX_SPREAD_PAUSE: Duration = Duration::from_secs(1);
/// The most headers that describe one vector.
const MAX_HEADER_COUNT: usize = 64;
/// The most destinations that are kept for one vector. A site's table holds no more rules.
const MAX_DESTINATION_COUNT: usize = 8192;
/// A suspect is mined again after this long, which is well before an aggregator forgets it.
const SUSPECT_RETENTION: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct RememberedVector {
    /// Its first candidate, with all the destinations that have got rules.
    pub(crate) candidate: Candidate,
    /// A sample of its packets. It differs between servers, and so serves only their proposals.
    pub(crate) headers: Vec<PacketHeader>,
    needs_headers: bool,
    /// Since when it has got rules for further destinations without a pause.
    spread_start_time: MonotonicTime,
    last_rule_time: MonotonicTime,
    /// The destinations at which the site has refused it, and when that was last.
    refusal: (PrefixSet, MonotonicTime),
}

impl RememberedVector {
    fn describes(&self, candidate: &Candidate) -> bool {
        let (own, other) = (&self.candidate.selector, &candidate.selector);
        (&own.shapes, &own.sources) == (&other.shapes, &other.sources)
            && self.candidate.get_victim().family() == candidate.get_victim().family()
    }

    pub(crate) fn is_spreading(&self, now: MonotonicTime) -> bool {
        now - self.last_rule_time < MAX_SPREAD_PAUSE
    }

    /// Returns for how long the vector has kept reaching further destinations.
    pub(crate) fn get_spread_duration(&self, now: MonotonicTime) -> Duration {
        if self.is_spreading(now) {
            now - self.spread_start_time
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether the vector's rules would match `header` if they had its destination, and the
    /// site has not just refused that.
    pub(crate) fn matches(&self, now: MonotonicTime, header: &PacketHeader) -> bool {
        let (selector, (refused, time)) = (&self.candidate.selector, &self.refusal);
        selector.matches_shape(header)
            && selector.destinations[0].family() == header.family()
            && !(now - *time < REFUSAL_RETENTION && refused.contains_destination(header))
    }
}

/// Every server updates its memory from the site's verdicts.
#[derive(Debug, Default)]
pub(crate) struct VectorMemory {
    /// The least recently dropped first.
    vectors: Vec<RememberedVector>,
    /// The floods below the site's threshold that it has just reported to the fleet, and when.
    suspects: Vec<(Selector, MonotonicTime)>,
}

impl VectorMemory {
    /// Returns the vectors, the most recently dropped first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &RememberedVector> {
        self.vectors.iter().rev()
    }

    /// Takes note that `candidate` has got drop rules.
    pub(crate) fn record_rules(&mut self, now: MonotonicTime, candidate: &Candidate) {
        // Such shapes spare a service of this victim, and match nowhere else.
        if (candidate.selector.shapes.iter()).any(|shape| shape.dst_addr.is_some()) {
            return;
        }
        let index = (self.vectors.iter()).position(|vector| vector.describes(candidate));
        let mut vector = index.map_or_else(
            || RememberedVector {
                candidate: candidate.clone(),
                headers: Vec::new(),
                needs_headers: true,
                spread_start_time: now,
                last_rule_time: now,
                refusal: Default::default(),
            },
            |index| self.vectors.remove(index),
        );
        let known = &mut vector.candidate.selector.destinations;
        let added = candidate.selector.destinations.iter();
        *known = (added.chain(known.iter()).copied())
            .take(MAX_DESTINATION_COUNT)
            .collect();
        vector.needs_headers = vector.headers.len() < MAX_HEADER_COUNT;
        vector.spread_start_time = now - vector.get_spread_duration(now);
        vector.last_rule_time = now;
        if self.vectors.len() == MAX_VECTOR_COUNT {
            self.vectors.remove(0);
        }
        self.vectors.push(vector);
    }

    /// Takes note that only the fleet's total can give `candidate` a rule.
    pub(crate) fn record_suspect(&mut self, now: MonotonicTime, candidate: &Candidate) {
        (self.suspects).retain(|(selector, time)| {
            now - *time < SUSPECT_RETENTION && *selector != candidate.selector
        });
        if self.suspects.len() < MAX_VECTOR_COUNT {
            self.suspects.push((candidate.selector.clone(), now));
        }
    }

    /// Returns the suspects that need not be mined again yet.
    pub(crate) fn list_suspects(&self, now: MonotonicTime) -> Vec<&Selector> {
        (self.suspects.iter())
            .filter(|(_, time)| now - *time < SUSPECT_RETENTION)
            .map(|(selector, _)| selector)
            .collect()
    }

    /// Takes note that the counts contradict `candidate` at its destinations.
    pub(crate) fn record_refusal(&mut self, now: MonotonicTime, candidate: &Candidate) {
        if let Some(vector) = (self.vectors.iter_mut()).find(|vector| vector.describes(candidate)) {
            let (refused, time) = &vector.refusal;
            let kept = (refused.iter()).filter(|_| now - *time < REFUSAL_RETENTION);
            let all = candidate.selector.destinations.iter().chain(kept);
            vector.refusal = (all.copied().take(MAX_DESTINATION_COUNT).collect(), now);
        }
    }

    /// Forgets the old vectors, and gives the new ones their part of `headers`.
    pub(crate) fn update_vectors<'a>(
        &mut self,
        now: MonotonicTime,
        headers: &(impl Iterator<Item = &'a PacketHeader> + Clone),
    ) {
        (self.vectors).retain(|vector| now - vector.last_rule_time < RETENTION);
        for vector in &mut self.vectors {
            if std::mem::take(&mut vector.needs_headers) {
                let selector = &vector.candidate.selector;
                let matched = headers.clone().filter(|header| selector.matches(header));
                let sample: Vec<_> = matched.take(MAX_HEADER_COUNT).copied().collect();
                if sample.len() > vector.headers.len() {
                    vector.headers = sample;
                }
            }
        }
    }
}
