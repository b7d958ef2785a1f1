//! The headers that the site has shared in the last few seconds.
//!
//! Every server keeps them, so any server can mine in any round.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, PacketHeader};

use crate::header_sample::{Interest, SampledHeader};
use crate::mining::BaselineSample;
use crate::query::{CandidateTally, Counterexample};
use crate::region::Region;
use crate::segments::SEGMENT_COUNT;
use crate::volume::Volume;

pub(crate) const HEADER_RETENTION: Duration = Duration::from_millis(2500);
const MAX_HEADER_COUNT: usize = 4096;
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
    time: MonotonicTime,
}

/// Current headers, and the baseline headers that contradicted recent candidates, oldest first.
#[derive(Debug, Default)]
pub(crate) struct HeaderPool {
    headers: VecDeque<PooledHeader>,
    counterexamples: VecDeque<PooledCounterexample>,
}

impl HeaderPool {
    pub(crate) fn add_header(&mut self, now: MonotonicTime, entry: &SampledHeader) {
        if self.headers.len() == MAX_HEADER_COUNT {
            self.headers.pop_front();
        }
        let SampledHeader {
            header,
            weight,
            interest,
            ..
        } = *entry;
        self.headers.push_back(PooledHeader {
            header,
            weight,
            interest,
            time: now,
        });
    }

    /// Adds the counterexamples of `counts`, from a baseline of `baseline_count` samples.
    /// `is_match` tells those that the candidate matches from those to other destinations.
    pub(crate) fn add_counterexamples(
        &mut self,
        now: MonotonicTime,
        counts: &CandidateTally,
        baseline_count: u64,
        is_match: impl Fn(&PacketHeader) -> bool,
    ) {
        let (matching, elsewhere): (Vec<_>, Vec<_>) = counts
            .counterexamples
            .iter()
            .partition(|example| is_match(&example.header));
        for (examples, baseline) in [
            (matching, &counts.at_destination),
            (elsewhere, &counts.elsewhere),
        ] {
            let share =
                baseline.matched.count_oldest(SEGMENT_COUNT) as f64 / baseline_count.max(1) as f64;
            let baseline_share = share / examples.len().max(1) as f64;
            for example in examples {
                self.add_counterexample(PooledCounterexample {
                    example,
                    baseline_share,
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
        while self
            .headers
            .pop_front_if(|oldest| now - oldest.time > HEADER_RETENTION)
            .is_some()
        {}
        while self
            .counterexamples
            .pop_front_if(|oldest| now - oldest.time > COUNTEREXAMPLE_RETENTION)
            .is_some()
        {}
    }

    /// Removes the current headers that a new drop rule covers.
    pub(crate) fn remove_matches(&mut self, region: &Region) {
        self.headers
            .retain(|pooled| !region.contains(&pooled.header));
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
                remote_weight: Some(pooled.baseline_share * history_length as f64),
            })
    }
}
