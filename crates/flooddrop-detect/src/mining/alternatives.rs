//! Lists of values of one field that by themselves separate a flood from the baseline.
//!
//! All values share the flood's conditions on the other fields. Mining each value by itself would
//! leave too few headers to describe those.

use flooddrop_core::PacketHeader;

use super::sources::find_source_networks;
use super::{BaselineSample, select_headers};
use crate::region::{Dimension, MaskField, RangeField, Region};

/// The most alternatives of one vector that one pass covers.
pub(super) const MAX_ALTERNATIVE_COUNT: usize = 24;
/// A list of values may match 1 in this many of the baseline samples in a flood's hull.
const MIN_SEPARATION_RATIO: usize = 20;

/// Conditions on one dimension, of which a header must meet one.
#[derive(Debug)]
pub(super) struct Alternatives {
    dimension: Dimension,
    /// Only their conditions on `dimension` apply.
    regions: Vec<Region>,
}

impl Alternatives {
    /// Returns the source networks of `headers`, if several hold most of them.
    pub(super) fn from_networks(headers: &[&PacketHeader]) -> Option<Self> {
        let template = Region::from_header(headers[0]);
        let networks = find_source_networks(headers).into_iter();
        Self {
            dimension: Dimension::Mask(MaskField::Source),
            regions: networks
                .map(|network| template.with_pattern(MaskField::Source, network))
                .collect(),
        }
        .require_coverage(headers)
    }

    /// Returns the shortest list of repeated values that holds most `headers` and few `samples`.
    pub(super) fn from_values(
        headers: &[&PacketHeader],
        samples: &[BaselineSample],
    ) -> Option<Self> {
        let ranges = [
            RangeField::Length,
            RangeField::Ttl,
            RangeField::Window,
            RangeField::Payload,
            RangeField::SrcPort,
        ];
        let dimensions = ranges
            .into_iter()
            .map(Dimension::Range)
            .chain([Dimension::Mask(MaskField::Flags)]);
        dimensions
            .filter_map(|dimension| Self::list_values(headers, dimension).require_coverage(headers))
            .filter(|list| list.len() <= 2 * MAX_ALTERNATIVE_COUNT)
            .filter(|list| {
                samples
                    .iter()
                    .filter(|sample| list.contains(sample.header))
                    .count()
                    * MIN_SEPARATION_RATIO
                    < samples.len()
            })
            .min_by_key(Self::len)
    }

    /// Lists the repeated values of `dimension`. Adjacent values of a range field are one entry.
    fn list_values(headers: &[&PacketHeader], dimension: Dimension) -> Self {
        let max_gap = if matches!(dimension, Dimension::Range(_)) {
            2
        } else {
            0
        };
        let mut sorted = headers.to_vec();
        sorted.sort_unstable_by_key(|header| dimension.get_key(header));
        let runs = sorted
            .chunk_by(|left, right| dimension.get_key(right) - dimension.get_key(left) <= max_gap);
        let is_repeated = |run: &&[&PacketHeader]| {
            run.len() as u128
                > 2 * (1 + dimension.get_key(run[run.len() - 1]) - dimension.get_key(run[0]))
        };
        Self {
            dimension,
            regions: runs.filter(is_repeated).map(Region::from_headers).collect(),
        }
    }

    fn require_coverage(self, headers: &[&PacketHeader]) -> Option<Self> {
        let inside_count = select_headers(headers, |header| self.contains(header)).len();
        (self.len() > 1 && inside_count * 4 >= headers.len() * 3).then_some(self)
    }

    pub(super) const fn len(&self) -> usize {
        self.regions.len()
    }

    pub(super) fn contains(&self, header: &PacketHeader) -> bool {
        self.regions
            .iter()
            .any(|region| region.contains_value(self.dimension, header))
    }

    /// Keeps the [`MAX_ALTERNATIVE_COUNT`] entries that hold the most of `headers`.
    pub(super) fn keep_largest(&mut self, headers: &[&PacketHeader]) {
        self.regions.sort_by_cached_key(|region| {
            std::cmp::Reverse(
                select_headers(headers, |header| {
                    region.contains_value(self.dimension, header)
                })
                .len(),
            )
        });
        self.regions.truncate(MAX_ALTERNATIVE_COUNT);
    }

    /// Returns the parts of `region` that meet one of the conditions.
    pub(super) fn restrict_region(&self, region: Region) -> Vec<Region> {
        self.regions
            .iter()
            .filter_map(|other| region.intersect_condition(other, self.dimension))
            .collect()
    }
}
