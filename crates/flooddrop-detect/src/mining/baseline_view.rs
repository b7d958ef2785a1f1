//! The legitimate samples that mining compares with.

use std::borrow::Cow;

use flooddrop_core::PacketHeader;

use crate::region::Region;
use crate::segments::{CHANGE_POINT_BITS, SEGMENT_COUNT, SegmentCounts, SegmentSet};

/// The segment of samples that are in no episode.
const TIMELESS_SEGMENT: u8 = u8::MAX;
/// So few samples cannot prove that they were a short burst, but the site's samples can.
const MAX_BURST_SAMPLE_COUNT: usize = 10;
/// The log-likelihood ratio, in bits, from which the site is asked about such a burst.
const BURST_BITS: i128 = 5;

/// A weight, limited to 1. Its `f32` is unaligned so that a sample, which mining copies by the
/// thousand, takes 16 bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RemoteWeight([u8; 4]);

impl From<f64> for RemoteWeight {
    #[expect(clippy::cast_possible_truncation, reason = "the weight is an estimate")]
    fn from(weight: f64) -> Self {
        Self((weight.min(1.0) as f32).to_ne_bytes())
    }
}

/// A sample from the miner's own history, or a counterexample from another server's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BaselineSample<'a> {
    pub(crate) header: &'a PacketHeader,
    pub(crate) segment: u8,
    /// For a counterexample: the number of the miner's own samples that it stands for.
    pub(crate) remote_weight: Option<RemoteWeight>,
    /// The known episodes of a region that holds the sample.
    pub(crate) episodes: SegmentSet,
}

impl<'a> BaselineSample<'a> {
    pub(crate) const fn from_local(header: &'a PacketHeader, segment: u8) -> Self {
        Self {
            header,
            segment,
            remote_weight: None,
            episodes: SegmentSet::EMPTY,
        }
    }

    /// Creates a sample that is legitimate whatever its age.
    pub(super) const fn from_established(header: &'a PacketHeader) -> Self {
        Self::from_local(header, TIMELESS_SEGMENT)
    }
}

/// Returns the `samples` whose header satisfies `predicate`.
pub(super) fn select_samples<'a>(
    samples: &[BaselineSample<'a>],
    predicate: impl Fn(&PacketHeader) -> bool,
) -> Vec<BaselineSample<'a>> {
    samples
        .iter()
        .filter(|sample| predicate(sample.header))
        .copied()
        .collect()
}

/// Returns `samples`, with `episodes` added to those that lie in `region`.
pub(super) fn mark_episodes<'a, 's>(
    samples: &'s [BaselineSample<'a>],
    region: &Region,
    episodes: SegmentSet,
) -> Cow<'s, [BaselineSample<'a>]> {
    let mut marked = Cow::Borrowed(samples);
    if episodes != SegmentSet::EMPTY {
        for sample in marked
            .to_mut()
            .iter_mut()
            .filter(|sample| region.contains(sample.header))
        {
            sample.episodes = sample.episodes.unite(episodes);
        }
    }
    marked
}

/// Returns a low estimate of the number of the miner's own samples that `samples` stand for.
pub(super) fn estimate_local_count(samples: &[BaselineSample]) -> f64 {
    let local_count = samples
        .iter()
        .filter(|sample| sample.remote_weight.is_none())
        .count() as f64;
    let remote_count: f64 = samples
        .iter()
        .filter_map(|sample| sample.remote_weight)
        .map(|weight| f64::from(f32::from_ne_bytes(weight.0)))
        .sum();
    (local_count - local_count.sqrt()).max(remote_count.min(local_count + 1.0))
}

#[derive(Debug, Default)]
pub(crate) struct BaselineView<'a> {
    pub(crate) samples: Vec<BaselineSample<'a>>,
    /// The miner's own samples per segment.
    pub(crate) totals: SegmentCounts,
    pub(crate) start_up_segment_count: usize,
}

impl<'a> BaselineView<'a> {
    /// Creates a baseline in which all `headers` are established.
    pub(crate) fn from_established(headers: impl IntoIterator<Item = &'a PacketHeader>) -> Self {
        let mut view = Self::default();
        for header in headers {
            view.totals.add_sample(0, 1);
            view.samples.push(BaselineSample::from_established(header));
        }
        view
    }

    pub(super) fn count_local_samples(&self) -> u64 {
        self.totals.count_oldest(SEGMENT_COUNT)
    }

    /// Returns the segments in which `samples` had their normal share.
    pub(super) fn find_established(&self, samples: &[BaselineSample]) -> SegmentSet {
        let mut counts = SegmentCounts::default();
        for sample in samples
            .iter()
            .filter(|sample| sample.remote_weight.is_none() && sample.segment != TIMELESS_SEGMENT)
        {
            counts.add_sample(sample.segment, 1);
        }
        let is_site_asked = samples.iter().any(|sample| sample.remote_weight.is_some());
        let min_bits = if is_site_asked || samples.len() > MAX_BURST_SAMPLE_COUNT {
            CHANGE_POINT_BITS
        } else {
            BURST_BITS
        };
        counts.find_established(&self.totals, self.start_up_segment_count, min_bits)
    }

    /// Returns the segments in which the share of `samples` was above normal.
    pub(super) fn find_episodes(&self, samples: &[BaselineSample]) -> SegmentSet {
        // The site has found the episodes of each counterexample's candidate, from far more samples.
        let counterexamples = samples
            .iter()
            .filter(|sample| sample.remote_weight.is_some());
        let reported = counterexamples
            .map(|sample| sample.episodes)
            .reduce(SegmentSet::intersect);
        self.find_established(samples)
            .to_complement()
            .unite(reported.unwrap_or(SegmentSet::EMPTY))
    }

    /// Returns the `samples` from the time in which they had their normal share.
    pub(super) fn select_established<'b>(
        &self,
        samples: &[BaselineSample<'b>],
    ) -> Vec<BaselineSample<'b>> {
        let episodes = self.find_episodes(samples);
        let is_established = |sample: &BaselineSample| {
            sample.segment == TIMELESS_SEGMENT
                || !episodes.unite(sample.episodes).contains(sample.segment)
        };
        let mut established = samples.to_vec();
        established.retain(is_established);
        established
    }

    /// Returns the number of the miner's own established samples whose header satisfies `predicate`.
    pub(super) fn count_local(&self, predicate: impl Fn(&PacketHeader) -> bool) -> f64 {
        let local = self
            .samples
            .iter()
            .filter(|sample| sample.remote_weight.is_none() && predicate(sample.header));
        self.select_established(&local.copied().collect::<Vec<_>>())
            .len() as f64
    }

    /// Returns whether the site would certainly reject `region`, given the `established` samples in
    /// it. In doubt the site is asked, because it has many times the samples.
    pub(super) fn is_clearly_excessive(
        &self,
        region: &Region,
        reference: &Region,
        established: &[BaselineSample],
    ) -> bool {
        let count = estimate_local_count(established);
        count > 0.0
            && (count > 0.001 * self.count_local_samples() as f64 + 1.0
                || count
                    > 0.01 * (self.count_local(|header| region.contains_destination(header)) + 3.0)
                || count > 0.1 * (self.count_local(|header| reference.contains(header)) + 3.0))
    }
}
