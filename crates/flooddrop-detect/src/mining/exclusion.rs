//! Excludes legitimate flows from a region, which leaves several smaller regions.

use flooddrop_core::{PacketHeader, ValueRange};

use super::baseline_view::{BaselineSample, BaselineView, select_samples};
use super::contrast::{Contrast, ContrastGoal, find_contrast};
use super::select_headers;
use crate::region::{
    BitPattern, Dimension, FIRST_EPHEMERAL_PORT, MaskField, RangeField, Region, get_width,
};

/// A smaller part of a flood is not worth a rule.
const MIN_FLOOD_SHARE: f64 = 0.0007;
/// Bounds the CPU time and the number of parts.
const MAX_EXCLUSION_COUNT: usize = 40;
/// Excluding one value of a narrower range loses too much of the flood.
const MIN_WIDTH_FOR_VALUE: u64 = 200;
/// Among more samples, one copy does not make a value significant.
const MAX_DEDUPLICATED_COUNT: usize = 256;

const SERVICE_FIELDS: [RangeField; 3] = [
    RangeField::Protocol,
    RangeField::DstPort,
    RangeField::SrcPort,
];

/// A region that remains, and the baseline samples that could not be excluded from it.
#[derive(Debug)]
pub(super) struct Part<'a> {
    pub(super) region: Region,
    pub(super) headers: Vec<&'a PacketHeader>,
    /// Samples to the region's destination.
    pub(super) samples: Vec<BaselineSample<'a>>,
    /// Samples of services that the destination probably has too. Only their ports are excluded.
    pub(super) nearby_samples: Vec<BaselineSample<'a>>,
    /// The share of the flood that would lie in the region if it were uniform.
    pub(super) volume_share: f64,
}

impl Part<'_> {
    fn restrict_to(&self, region: Region, fraction: f64) -> Self {
        Self {
            region,
            headers: select_headers(&self.headers, |header| region.contains(header)),
            samples: select_samples(&self.samples, |header| {
                region.contains_shape(header)
                    && (region.contains_destination(header)
                        || !self.region.contains_destination(header))
            }),
            nearby_samples: select_samples(&self.nearby_samples, |header| {
                region.contains_shape(header)
            }),
            volume_share: self.volume_share * fraction,
        }
    }

    /// Returns the parts outside `excluded` in `field`, and the part inside it.
    fn split_range(&self, field: RangeField, excluded: ValueRange) -> (Vec<Self>, Self) {
        let range = self.region.get_range(field);
        let restrict_range = |part: ValueRange| {
            self.restrict_to(
                self.region.with_range(field, part),
                get_width(part) as f64 / get_width(range) as f64,
            )
        };
        let below =
            (range.min < excluded.min).then(|| ValueRange::new(range.min, excluded.min - 1));
        let above =
            (excluded.max < range.max).then(|| ValueRange::new(excluded.max + 1, range.max));
        (
            below.into_iter().chain(above).map(restrict_range).collect(),
            restrict_range(excluded),
        )
    }

    /// Returns the parts outside `excluded` in `field`, one per bit, and the part inside it.
    fn split_pattern(&self, field: MaskField, excluded: BitPattern) -> (Vec<Self>, Self) {
        let mut mask = self.region.get_pattern(field).mask;
        let mut inside = self.restrict_to(self.region, 1.0);
        let mut outside = Vec::new();
        while excluded.mask & !mask != 0
            && (!inside.headers.is_empty() || inside.volume_share > 3.0 * MIN_FLOOD_SHARE)
        {
            let bit = 1 << (excluded.mask & !mask).ilog2();
            mask |= bit;
            let [sibling, child] = [excluded.value ^ bit, excluded.value].map(|bits| {
                inside.restrict_to(
                    self.region.with_pattern(field, BitPattern::new(bits, mask)),
                    0.5,
                )
            });
            outside.push(sibling);
            inside = child;
        }
        (outside, inside)
    }

    fn split_contrast(&self, contrast: &Contrast) -> Option<(Vec<Self>, Self)> {
        match contrast.dimension {
            Dimension::Range(field) => {
                let excluded =
                    ValueRange::new(contrast.min.try_into().ok()?, contrast.max.try_into().ok()?);
                Some(self.split_range(field, self.add_margin(field, excluded)))
            }
            Dimension::Mask(field) => {
                let current_mask = self.region.get_pattern(field).mask;
                let field_mask = Region::from_header(self.headers.first()?)
                    .get_pattern(field)
                    .mask;
                let mut mask =
                    field_mask & MaskField::Source.build_mask(contrast.min ^ contrast.max);
                // An interval that straddles the first free bit is split at that bit.
                if mask & !current_mask == 0 {
                    mask = 1 << (field_mask & !current_mask).checked_ilog2()?;
                }
                Some(self.split_pattern(field, BitPattern::new(contrast.min, mask | current_mask)))
            }
        }
    }

    /// Extends a range of baseline values toward the true ends of their distribution, up to the
    /// nearest headers of the flood.
    fn add_margin(&self, field: RangeField, excluded: ValueRange) -> ValueRange {
        let sample_count = self
            .samples
            .iter()
            .filter(|sample| excluded.contains(field.get_value(sample.header)))
            .count();
        let margin = (get_width(excluded) - 1) * 3 / (sample_count as u64).max(3);
        let (range, extended) = (
            self.region.get_range(field),
            crate::region::extend_range(field, excluded, margin),
        );
        let values = self.headers.iter().map(|header| field.get_value(header));
        let min = values
            .clone()
            .filter(|value| *value < excluded.min)
            .max()
            .map_or(range.min, |value| value + 1);
        let max = values
            .filter(|value| *value > excluded.max)
            .min()
            .map_or(range.max, |value| value - 1);
        ValueRange::new(extended.min.max(min), extended.max.min(max))
    }

    /// Returns the value of one of `fields` that the most `samples` share and the flood hardly uses.
    /// With `accepts_single`, one sample suffices.
    fn find_shared_value(
        &self,
        samples: &[BaselineSample],
        fields: &[RangeField],
        accepts_single: bool,
    ) -> Option<(RangeField, u32)> {
        // A counterexample may be one of the miner's own samples, and is then no repetition.
        let is_copy = |sample: &&BaselineSample| {
            sample.remote_weight.is_some()
                && samples.len() <= MAX_DEDUPLICATED_COUNT
                && samples
                    .iter()
                    .any(|other| other.remote_weight.is_none() && other.header == sample.header)
        };
        let distinct_samples: Vec<_> = samples.iter().filter(|sample| !is_copy(sample)).collect();
        let mut best = None;
        let mut best_count = 0;
        for &field in fields {
            let width = get_width(self.region.get_range(field));
            if width < MIN_WIDTH_FOR_VALUE && field != RangeField::Protocol || width == 1 {
                continue;
            }
            let mut values: Vec<_> = distinct_samples
                .iter()
                .map(|sample| field.get_value(sample.header))
                .filter(|value| self.region.get_range(field).contains(*value))
                .collect();
            values.sort_unstable();
            let expected_count = values.len() as f64 / width as f64;
            for run in values.chunk_by(PartialEq::eq) {
                let count = run.len() as f64;
                let is_well_known = field == RangeField::Protocol
                    || RangeField::PORTS.contains(&field) && run[0] < FIRST_EPHEMERAL_PORT;
                // The Chernoff bound on a Poisson count, over all values of the range.
                let is_significant =
                    || count * (count / expected_count).ln() - count > (width as f64).ln() + 2.0;
                let is_rare_in_flood = || {
                    self.headers
                        .iter()
                        .filter(|header| field.get_value(header) == run[0])
                        .count()
                        <= 1 + self.headers.len() / 100
                };
                if run.len() > best_count
                    && (accepts_single || is_well_known || is_significant())
                    && (SERVICE_FIELDS.contains(&field) || run.len() * 5 >= values.len())
                    && is_rare_in_flood()
                {
                    (best, best_count) = (Some((field, run[0])), run.len());
                }
            }
        }
        best
    }

    /// Returns the `samples` that excluding their service's port would leave in the region.
    pub(super) fn remove_excludable_services<'s>(
        &self,
        mut samples: Vec<BaselineSample<'s>>,
    ) -> Vec<BaselineSample<'s>> {
        for _ in 0..MAX_EXCLUSION_COUNT {
            let Some((field, value)) = self.find_shared_value(&samples, &SERVICE_FIELDS, false)
            else {
                break;
            };
            samples.retain(|sample| field.get_value(sample.header) != value);
        }
        samples
    }

    /// Returns the parts that remain without the interval in which `samples` are most concentrated,
    /// if it holds at least `min_percent` of them.
    fn exclude_interval(
        &self,
        samples: &[BaselineSample],
        min_percent: usize,
    ) -> Option<Vec<Self>> {
        let contrast = find_contrast(&self.headers, samples, ContrastGoal::BaselineConcentration)?;
        let inside_count = samples
            .iter()
            .filter(|sample| contrast.get_side(sample.header) == 1)
            .count();
        let (mut parts, inside) = self.split_contrast(&contrast)?;
        if matches!(contrast.dimension, Dimension::Range(_)) {
            parts.retain(|part| !part.headers.is_empty());
        }
        parts.extend((!inside.headers.is_empty()).then_some(inside));
        (inside_count * 100 >= samples.len() * min_percent).then_some(parts)
    }

    /// Returns the parts that remain after the best exclusion, if there is one. The more the site
    /// would object to the part's `established` samples, the less evidence an exclusion needs.
    fn exclude_once(
        &self,
        established: &[BaselineSample],
        is_acceptable: bool,
    ) -> Option<Vec<Self>> {
        let exclude_value = |samples, fields, accepts_single| {
            let (field, value) = self.find_shared_value(samples, fields, accepts_single)?;
            Some(self.split_range(field, ValueRange::exact(value)).0)
        };
        let unacceptable = if is_acceptable { &[] } else { established };
        // Excluding the port of each sample of one service would leave the rest of that service.
        let is_sparse = unacceptable.len() <= 8
            && unacceptable.iter().any(|sample| sample.segment < 8)
            && self.region.has_wide_payload_range();
        exclude_value(established, &SERVICE_FIELDS, false)
            .or_else(|| exclude_value(unacceptable, &RangeField::ALL, false))
            .or_else(|| self.exclude_interval(established, 0))
            // New samples are mostly the flood's own, unless they are a cluster within it.
            .or_else(|| {
                self.exclude_interval(&self.samples, 80)
                    .filter(|_| self.samples.len() > established.len())
            })
            .or_else(|| exclude_value(&self.nearby_samples, &SERVICE_FIELDS, false))
            .or_else(|| exclude_value(unacceptable, &[RangeField::DstPort], is_sparse))
    }
}

/// Returns the parts of `whole` that remain, largest first. `is_acceptable` tells whether the site
/// would accept a region with the given established samples in it.
pub(super) fn exclude_baseline<'a>(
    whole: Part<'a>,
    baseline: &BaselineView,
    is_acceptable: impl Fn(&Region, &[BaselineSample]) -> bool,
) -> Vec<Part<'a>> {
    let header_count = whole.headers.len() as f64;
    // A part without headers is kept if it is too small for that to be significant.
    let may_hold_flood = |part: &Part| {
        !part.headers.is_empty()
            || (MIN_FLOOD_SHARE..6.0 / header_count).contains(&part.volume_share)
    };
    let mut pending = std::collections::VecDeque::from([whole]);
    let mut finished = Vec::new();
    let mut exclusion_count = 0;
    while let Some(part) = pending.pop_front() {
        let remaining = (exclusion_count < MAX_EXCLUSION_COUNT).then(|| {
            let established = baseline.select_established(&part.samples);
            part.exclude_once(
                &established,
                established.is_empty() || is_acceptable(&part.region, &established),
            )
        });
        if let Some(parts) = remaining.flatten() {
            exclusion_count += 1;
            pending.extend(parts.into_iter().filter(may_hold_flood));
        } else {
            finished.push(part);
        }
    }
    finished.sort_by(|left, right| {
        right
            .headers
            .len()
            .cmp(&left.headers.len())
            .then(right.volume_share.total_cmp(&left.volume_share))
    });
    finished
}
