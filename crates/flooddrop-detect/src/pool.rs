//! The headers that the site has shared in the last few seconds.
//!
//! Every server keeps them, so any server can mine in any round.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, PacketHeader};

use crate::collateral::CountedCandidate;
use crate::header_sample::{Interest, SampledHeader};
use crate::mining::BaselineSample;
use crate::query::Counterexample;

use crate::segments::SegmentSet;
use crate::volume::Volume;

pub(crate) const HEADER_RETENTION: Duration = Duration::from_millis(2500);
const MAX_HEADER_COUNT: usize = 4096;
const COVERED_HEADER_RETENTION: Duration = Duration::from_secs(10);
const MAX_COVERED_HEADER_COUNT: usize = 512;
const COUNTEREXAMPLE_RETENTION: Duration = Duration::from_secs(5);
const MAX_COUNTEREXAMPLE_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug)]
pub(crate) struct PooledHeader {
    pub(crate) header: PacketHeader,
    pub(crate) weight: u64,
    pub(crate) interest: Interest,
    time: MonotonicTime,
}

impl PooledHeader {
    pub(crate) fn get_volume(&self) -> Volume {
        Volume::from_sample(&self.header, self.weight)
    }
}

#[derive(Clone, Copy, Debug)]
struct PooledCounterexample {
    example: Counterexample,
    /// The fraction of the site's baseline that the header stands for.
    baseline_share: f64,
    episodes: SegmentSet,
    time: MonotonicTime,
}

/// Current headers, and the baseline headers that contradicted recent candidates, oldest first.
#[derive(Debug, Default)]
pub(crate) struct HeaderPool {
    headers: VecDeque<PooledHeader>,
    /// Headers that a rule has covered since they were shared.
    covered_headers: VecDeque<PooledHeader>,
    counterexamples: VecDeque<PooledCounterexample>,
}

impl HeaderPool {
    pub(crate) fn add_header(
        &mut self,
        now: MonotonicTime,
        entry: &SampledHeader,
        is_covered: bool,
    ) {
        let (headers, capacity) = if is_covered {
            (&mut self.covered_headers, MAX_COVERED_HEADER_COUNT)
        } else {
            (&mut self.headers, MAX_HEADER_COUNT)
        };
        if headers.len() == capacity {
            headers.pop_front();
        }
        let SampledHeader {
            header,
            weight,
            interest,
            ..
        } = *entry;
        headers.push_back(PooledHeader {
            header,
            weight,
            interest,
            time: now,
        });
    }

    pub(crate) fn add_counterexamples(&mut self, now: MonotonicTime, counted: &CountedCandidate) {
        let CountedCandidate {
            candidate,
            counts,
            tally,
            ..
        } = counted;
        let (matching, elsewhere): (Vec<Counterexample>, Vec<_>) =
            counts.counterexamples.iter().partition(|example| {
                candidate
                    .matches
                    .iter()
                    .any(|matcher| matcher.matches(&example.header))
            });

        let groups = [
            (matching, &counts.at_destination),
            (elsewhere, &counts.elsewhere),
        ];
        for ((examples, baseline), established) in groups.into_iter().zip(counted.established) {
            let share = baseline.matched.count_segments(established) as f64
                / tally.baseline.count_segments(established).max(1) as f64;
            let established_count = examples
                .iter()
                .filter(|example| established.contains(example.segment))
                .count();
            let (baseline_share, episodes) = (
                share / established_count.max(1) as f64,
                established.to_complement(),
            );
            for example in examples {
                self.add_counterexample(PooledCounterexample {
                    example,
                    baseline_share,
                    episodes,
                    time: now,
                });
            }
        }
    }

    fn add_counterexample(&mut self, added: PooledCounterexample) {
        // Successive queries return the same samples, and a duplicate would look like a cluster.
        self.counterexamples.retain(|pooled| {
            pooled.time == added.time || pooled.example.header != added.example.header
        });
        if self.counterexamples.len() == MAX_COUNTEREXAMPLE_COUNT {
            self.counterexamples.pop_front();
        }
        self.counterexamples.push_back(added);
    }

    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) {
        for (headers, retention) in [
            (&mut self.headers, HEADER_RETENTION),
            (&mut self.covered_headers, COVERED_HEADER_RETENTION),
        ] {
            while headers
                .pop_front_if(|oldest| now - oldest.time > retention)
                .is_some()
            {}
        }
        while self
            .counterexamples
            .pop_front_if(|oldest| now - oldest.time > COUNTEREXAMPLE_RETENTION)
            .is_some()
        {}
    }

    /// Sets aside the current headers that a new drop rule covers.
    pub(crate) fn mark_covered(&mut self, is_covered: impl Fn(&PacketHeader) -> bool) {
        self.headers.retain(|pooled| {
            let is_covered = is_covered(&pooled.header);
            self.covered_headers.extend(is_covered.then_some(*pooled));
            !is_covered
        });
        self.covered_headers.drain(
            ..self
                .covered_headers
                .len()
                .saturating_sub(MAX_COVERED_HEADER_COUNT),
        );
    }

    pub(crate) fn iter_covered(&self) -> impl Iterator<Item = &PacketHeader> {
        self.covered_headers.iter().map(|pooled| &pooled.header)
    }

    /// Returns the current headers that arrived in the last `window`, newest first.
    pub(crate) fn iter_newest(
        &self,
        now: MonotonicTime,
        window: Duration,
    ) -> impl Iterator<Item = &PooledHeader> + Clone {
        self.headers
            .iter()
            .rev()
            .take_while(move |pooled| now - pooled.time < window)
    }

    /// Returns the counterexamples, weighted like the samples of a history of `history_length`.
    pub(crate) fn iter_counterexamples(
        &self,
        history_length: usize,
    ) -> impl Iterator<Item = BaselineSample<'_>> {
        self.counterexamples
            .iter()
            .map(move |pooled| BaselineSample {
                header: &pooled.example.header,
                segment: pooled.example.segment,
                episodes: pooled.episodes,
                remote_weight: Some((pooled.baseline_share * history_length as f64).into()),
            })
    }
}
