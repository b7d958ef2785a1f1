//! What the site has recently shared. Every server keeps it, so that any of them can mine.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{Match, MonotonicTime, PacketHeader, Prefix, tcp_flags};

use crate::candidate::{Candidate, Selector};
use crate::header_sample::{Interest, SampledHeader};
use crate::prefix_set::PrefixSet;
use crate::protocols::PacketKind;
use crate::query::{Counterexample, MAX_ORDINARY_RANK};
use crate::volume::Volume;

/// The reset for a SYN-ACK arrives within this time of its SYN.
const MAX_RESET_DELAY: Duration = Duration::from_millis(400);

/// Returns whether `header` has the form of a TCP stack's answer to an unexpected SYN-ACK.
pub(crate) const fn is_handshake_reset(header: &PacketHeader) -> bool {
    header.tcp_flags == tcp_flags::RST && header.tcp_window == 0
}

/// Items with their times of arrival, oldest first, bounded in number and age.
#[derive(Debug)]
pub(crate) struct TimedQueue<T, const CAPACITY: usize, const RETENTION_MS: u64>(
    VecDeque<(MonotonicTime, T)>,
);

impl<T, const CAPACITY: usize, const RETENTION_MS: u64> Default
    for TimedQueue<T, CAPACITY, RETENTION_MS>
{
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const CAPACITY: usize, const RETENTION_MS: u64> TimedQueue<T, CAPACITY, RETENTION_MS> {
    fn push(&mut self, now: MonotonicTime, item: T) {
        if self.0.len() == CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back((now, item));
    }

    /// Returns the items of the last `window`, oldest first.
    pub(crate) fn iter_window(
        &self,
        now: MonotonicTime,
        window: Duration,
    ) -> impl DoubleEndedIterator<Item = &T> + Clone {
        let window = window.min(Duration::from_millis(RETENTION_MS));
        self.0
            .range(self.0.partition_point(|(time, _)| now - *time >= window)..)
            .map(|(_, item)| item)
    }

    pub(crate) fn iter_retained(&self, now: MonotonicTime) -> impl Iterator<Item = &T> {
        self.iter_window(now, Duration::MAX)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PooledHeader {
    pub(crate) header: PacketHeader,
    /// The number of packets that the header stands for.
    weight: u64,
    /// About when it was sampled.
    pub(crate) time: MonotonicTime,
    pub(crate) interest: Interest,
    /// Whether a drop rule matches it by now.
    pub(crate) is_covered: bool,
}

impl PooledHeader {
    pub(crate) fn get_volume(&self) -> Volume {
        Volume::from_sample(&self.header, self.weight)
    }
}

/// A candidate that has got drop rules.
#[derive(Debug)]
pub(crate) struct MitigatedVector {
    pub(crate) signature: Match,
    pub(crate) destinations: PrefixSet,
    pub(crate) time: MonotonicTime,
}

#[derive(Debug, Default)]
pub(crate) struct HeaderPool {
    /// The headers that are mined. A flood of a few samples per second needs the long retention.
    pub(crate) unusual: TimedQueue<PooledHeader, 1280, 40_000>,
    /// The other headers, which show excess that has no unusual field.
    pub(crate) ordinary: TimedQueue<PooledHeader, 1024, 1000>,
    pub(crate) counterexamples: TimedQueue<Counterexample, 768, 20_000>,
    /// The signature and victim of each candidate that was refused for its collateral.
    pub(crate) refusals: TimedQueue<(Match, Prefix), 128, 3000>,
    /// The candidates that have just been counted, and got no drop rule.
    pub(crate) counted: TimedQueue<Selector, 256, 1000>,
    pub(crate) mitigations: TimedQueue<MitigatedVector, 512, 30_000>,
}

impl HeaderPool {
    pub(crate) fn add_header(
        &mut self,
        now: MonotonicTime,
        age: Duration,
        entry: &SampledHeader,
        is_covered: bool,
    ) {
        let pooled = PooledHeader {
            header: entry.header,
            weight: entry.weight,
            time: now - age,
            interest: entry.interest,
            is_covered,
        };
        if entry.interest == Interest::Ordinary {
            self.ordinary.push(now, pooled);
        } else {
            self.unusual.push(now, pooled);
        }
    }

    /// Returns the headers of the last `window` that no drop rule matches.
    pub(crate) fn iter_passing(
        &self,
        now: MonotonicTime,
        window: Duration,
    ) -> impl Iterator<Item = &PooledHeader> {
        (self.unusual.iter_window(now, window))
            .chain(self.ordinary.iter_window(now, window))
            .filter(|pooled| !pooled.is_covered)
    }

    /// Returns whether the SYNs that have passed explain the `resets`, which then end with that flood.
    pub(crate) fn is_syn_backscatter(&self, now: MonotonicTime, resets: &Selector) -> bool {
        let count_packets = |window, predicate: &dyn Fn(&PacketHeader) -> bool| -> u64 {
            let headers = self.unusual.iter_window(now, window);
            let matched = headers.filter(|pooled| predicate(&pooled.header));
            matched.fold(0, |sum, pooled| pooled.weight.saturating_add(sum))
        };
        let is_syn = |header: &PacketHeader| {
            PacketKind::from_header(header) == PacketKind::Syn
                && resets.destinations.contains_destination(header)
        };
        [150, 2500]
            .map(Duration::from_millis)
            .into_iter()
            .all(|window| {
                count_packets(window, &|header| resets.matches(header)) / 2
                    <= count_packets(window + MAX_RESET_DELAY, &is_syn)
            })
    }

    pub(crate) fn add_counterexamples(&mut self, now: MonotonicTime, examples: &[Counterexample]) {
        if examples.is_empty() {
            return;
        }
        let get_key = |example: &Counterexample| (example.sample_id, example.header);
        let retained = self.counterexamples.iter_retained(now);
        let mut known: foldhash::HashSet<_> = retained.map(get_key).collect();
        for example in examples.iter().filter(|it| known.insert(get_key(it))) {
            self.counterexamples.push(now, *example);
        }
    }

    pub(crate) fn record_refusal(&mut self, now: MonotonicTime, candidate: &Candidate) {
        self.refusals
            .push(now, (candidate.signature.clone(), candidate.get_victim()));
    }

    pub(crate) fn record_count(&mut self, now: MonotonicTime, candidate: &Candidate) {
        self.counted.push(now, candidate.selector.clone());
    }

    pub(crate) fn record_mitigation(&mut self, now: MonotonicTime, candidate: &Candidate) {
        let vector = MitigatedVector {
            signature: candidate.signature.clone(),
            destinations: candidate.selector.destinations.clone(),
            time: now,
        };
        self.mitigations.push(now, vector);
    }

    /// Forgets the counterexamples that turned out to be a flood's own.
    pub(crate) fn remove_counterexamples(&mut self, is_flood: impl Fn(&PacketHeader) -> bool) {
        self.counterexamples
            .0
            .retain(|(_, example)| example.rank <= MAX_ORDINARY_RANK || !is_flood(&example.header));
    }

    /// Forgets the headers that were shared only because there was no baseline.
    pub(crate) fn end_start_up(&mut self) {
        self.unusual.0.clear();
    }

    /// Records that a new challenge or rate limit has `matcher`.
    pub(crate) fn mark_limited(&mut self, matcher: &Match) {
        for (_, pooled) in &mut self.unusual.0 {
            if matcher.matches(&pooled.header) {
                pooled.interest = Interest::Limited;
            }
        }
    }

    pub(crate) fn mark_covered(&mut self, is_covered: impl Fn(&PacketHeader) -> bool) {
        for (_, pooled) in self.unusual.0.iter_mut().chain(&mut self.ordinary.0) {
            pooled.is_covered = pooled.is_covered || is_covered(&pooled.header);
        }
    }
}
