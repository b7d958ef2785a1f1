//! Separates the headers that are unlike all of a site's legitimate traffic from those that are like it.
//!
//! This is a decision tree that splits only where the two distributions differ significantly, and
//! ignores the addresses. A surge of an ordinary service has no such split, at any address.

use std::collections::BTreeSet;

use flooddrop_core::PacketHeader;

use super::baseline_view::{BaselineSample, BaselineView, estimate_local_count, select_samples};
use super::contrast::{ContrastGoal, find_contrast};
use super::generalization::extrapolate_region;
use super::sources::{MIN_NETWORK_LENGTH, find_source_networks, remove_short_source};
use super::{get_class, group_by_class};
use crate::region::{
    BitPattern, FIRST_EPHEMERAL_PORT, MaskField, RangeField, Region, extend_range, get_width,
};

/// Bounds the CPU time of one pass. Headers that remain undecided are taken as ordinary.
const MAX_SPLIT_COUNT: usize = 48;
/// The bounding box of fewer headers covers too little of their distribution.
pub(super) const MIN_HULL_HEADER_COUNT: usize = 12;
/// Clients that move from another site are at most this many hops nearer or farther.
const MAX_DETOUR_HOP_COUNT: u64 = 10;
/// A flood's network has at least this many times its share of the baseline.
const MIN_NETWORK_GROWTH_RATIO: usize = 16;

/// Headers by their resemblance to the baseline.
#[derive(Debug, Default)]
pub(super) struct Labels<'a> {
    pub(super) unusual: Vec<&'a PacketHeader>,
    pub(super) ordinary: Vec<&'a PacketHeader>,
}

impl Labels<'_> {
    /// Relabels the unusual headers that are in `legitimate` as ordinary.
    pub(super) fn exempt_headers(&mut self, legitimate: &BTreeSet<&PacketHeader>) {
        self.ordinary.extend(
            self.unusual
                .extract_if(.., |header| legitimate.contains(*header)),
        );
    }
}

/// Adds each of `headers` to one of the lists of `labels`. `goal` says which differences count.
pub(super) fn label_headers<'a>(
    headers: &[&'a PacketHeader],
    goal: ContrastGoal,
    baseline: &BaselineView,
    labels: &mut Labels<'a>,
) {
    for class_headers in group_by_class(headers) {
        let class = get_class(class_headers[0]);
        let class_samples = select_samples(&baseline.samples, |header| get_class(header) == class);
        let mut tree = Tree {
            baseline,
            class_samples: &class_samples,
            labels,
            goal,
            header_count: class_headers.len(),
            split_count: 0,
        };
        tree.label_node(&class_headers, class_samples.clone());
    }
}

struct Tree<'a, 'b> {
    baseline: &'b BaselineView<'b>,
    class_samples: &'b [BaselineSample<'b>],
    labels: &'b mut Labels<'a>,
    goal: ContrastGoal,
    /// The number of headers at the root.
    header_count: usize,
    split_count: usize,
}

impl<'a> Tree<'a, '_> {
    fn label_node(&mut self, headers: &[&'a PacketHeader], mut inside: Vec<BaselineSample>) {
        let hull = match headers.len() {
            0 => return,
            1..4 => None,
            4..MIN_HULL_HEADER_COUNT => Some(extrapolate_region(headers)),
            _ => Some(Region::from_headers(headers)),
        };
        let hull = hull.map(|hull| self.remove_client_conditions(hull, headers));
        if let Some(hull) = &hull {
            inside.retain(|sample| hull.contains_shape(sample.header));
        }
        for field in RangeField::PORTS {
            remove_other_services(headers, &mut inside, field);
        }
        let established = self.baseline.select_established(&inside);
        // A flood with random ports overlaps one sample each of many small services.
        let is_unspecific = hull.is_some_and(|hull| {
            hull.is_unspecific() && get_width(hull.get_range(RangeField::SrcPort)) > 4096
        }) && super::count_distinct(headers, |header| {
            header.dst_port.min(header.src_port)
        }) * 10
            > headers.len() * 9;
        // So may any flood overlap the rarest packets of a service at other addresses.
        let is_elsewhere = headers.len() * 4 > self.header_count * 3
            && hull.is_some_and(|hull| {
                !established
                    .iter()
                    .any(|sample| hull.contains_destination(sample.header))
            });
        if established.len() <= if is_unspecific || is_elsewhere { 12 } else { 2 } {
            return self.labels.unusual.extend(headers);
        }
        self.split_count += 1;
        let contrast = (self.split_count <= MAX_SPLIT_COUNT)
            .then(|| find_contrast(headers, &established, self.goal))
            .flatten()
            .or_else(|| self.find_contrast_with_oldest(headers, &established));
        if let Some(contrast) = contrast {
            let mut sides: [(Vec<_>, Vec<_>); 3] = Default::default();
            for &header in headers {
                sides[contrast.get_side(header)].0.push(header);
            }
            // Both buffers are freed first, so that the subtrees reuse their pages.
            drop(established);
            for sample in inside {
                let (side_headers, side_samples) = &mut sides[contrast.get_side(sample.header)];
                if !side_headers.is_empty() {
                    side_samples.push(sample);
                }
            }
            for (side_headers, side_samples) in sides {
                self.label_node(&side_headers, side_samples);
            }
        } else if hull.is_some_and(|hull| self.is_small_part_of_neighborhood(&hull)) {
            self.labels.unusual.extend(headers);
        } else {
            self.label_by_source(headers, &established);
        }
    }

    /// Removes the conditions of `hull` that only reflect which clients sent `headers`.
    fn remove_client_conditions(&self, mut hull: Region, headers: &[&PacketHeader]) -> Region {
        if self.goal == ContrastGoal::PacketDifference {
            let ttls = extend_range(
                RangeField::Ttl,
                hull.get_range(RangeField::Ttl),
                MAX_DETOUR_HOP_COUNT,
            );
            hull = remove_short_source(hull).with_range(RangeField::Ttl, ttls);
        }
        let source_count = super::count_distinct(headers, |header| header.src_addr);
        if source_count >= headers.len().min(super::MIN_SOURCE_COUNT)
            && hull.get_pattern(MaskField::Source).mask.leading_ones() >= MIN_NETWORK_LENGTH
        {
            hull
        } else {
            hull.with_pattern(MaskField::Source, BitPattern::ANY)
        }
    }

    /// Labels the headers from networks that have almost none of the `established` samples as unusual.
    fn label_by_source(&mut self, headers: &[&'a PacketHeader], established: &[BaselineSample]) {
        let mut networks = find_source_networks(headers);
        networks.retain(|network| {
            let region = Region::from_header(headers[0]).with_pattern(MaskField::Source, *network);
            let header_count = headers
                .iter()
                .filter(|header| network.matches(header.src_addr))
                .count();
            let sample_count = established
                .iter()
                .filter(|sample| {
                    sample.remote_weight.is_none() && network.matches(sample.header.src_addr)
                })
                .count();
            !(self.goal == ContrastGoal::PacketDifference && region.has_short_source())
                && sample_count * headers.len() * MIN_NETWORK_GROWTH_RATIO
                    <= header_count * established.len()
        });
        let (unusual, ordinary): (Vec<_>, Vec<_>) = headers.iter().copied().partition(|header| {
            networks
                .iter()
                .any(|network| network.matches(header.src_addr))
        });
        if super::count_distinct(&unusual, |header| header.src_addr) < super::MIN_SOURCE_COUNT {
            return self.labels.ordinary.extend(headers);
        }
        self.labels.unusual.extend(unusual);
        self.labels.ordinary.extend(ordinary);
    }

    /// Compares with the oldest samples alone. A ramp may make up most of the others, beside a flow
    /// so large that their sum shows no onset.
    fn find_contrast_with_oldest(
        &self,
        headers: &[&PacketHeader],
        samples: &[BaselineSample],
    ) -> Option<super::contrast::Contrast> {
        let oldest: Vec<_> = samples
            .iter()
            .filter(|sample| sample.segment < 3)
            .copied()
            .collect();
        (self.split_count <= MAX_SPLIT_COUNT && oldest.len() * 2 < samples.len())
            .then(|| find_contrast(headers, &oldest, self.goal))
            .flatten()
    }

    /// Returns whether the headers are concentrated where the baseline is spread out, as when they
    /// all have one window size.
    fn is_small_part_of_neighborhood(&self, hull: &Region) -> bool {
        let neighborhood = hull.build_neighborhood();
        let (inside, outside): (Vec<_>, Vec<_>) = select_samples(self.class_samples, |header| {
            neighborhood.contains_shape(header)
        })
        .into_iter()
        .partition(|sample| hull.contains_shape(sample.header));
        let neighbor_count = self
            .baseline
            .select_established(&outside)
            .iter()
            .filter(|sample| sample.remote_weight.is_none())
            .count();
        neighbor_count as f64
            > 4.0 * estimate_local_count(&self.baseline.select_established(&inside)) + 1.0
    }
}

/// Removes the samples of the services, known by their port in `field`, that no header belongs to.
fn remove_other_services(
    headers: &[&PacketHeader],
    samples: &mut Vec<BaselineSample>,
    field: RangeField,
) {
    let subset = samples.iter().step_by(samples.len().div_ceil(256).max(1));
    let mut ports: Vec<_> = subset
        .map(|sample| field.get_value(sample.header))
        .collect();
    ports.sort_unstable();
    // Ephemeral ports, and the ports of a service that has a range of them, repeat by chance.
    let spread = ports
        .last()
        .zip(ports.first())
        .map_or(1, |(last, first)| (last - first) as usize + 1);
    let min_count = 3 + 8 * ports.len() / spread;
    let mut is_other_service = vec![false; 1 << u16::BITS];
    is_other_service[..FIRST_EPHEMERAL_PORT as usize].fill(true);
    for run in ports
        .chunk_by(PartialEq::eq)
        .filter(|run| run.len() >= min_count)
    {
        is_other_service[run[0] as usize] = true;
    }
    for header in headers {
        is_other_service[field.get_value(header) as usize] = false;
    }
    samples.retain(|sample| !is_other_service[field.get_value(sample.header) as usize]);
}
