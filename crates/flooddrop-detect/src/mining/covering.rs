//! Covers a flood's headers with few regions that avoid the baseline of their destinations.

use flooddrop_core::{PacketHeader, Prefix};

use super::baseline_view::{BaselineSample, BaselineView, estimate_local_count, select_samples};
use super::exclusion::{Part, exclude_baseline};
use super::generalization::{extend_until_baseline, extrapolate_region};
use super::partition::{Partition, list_partitions};
use super::protocol_evidence::find_evidence;
use super::{MIN_CLUSTER_SIZE, count_distinct, group_by_class};
use crate::query::{Candidate, Comparison, MAX_MATCHES_PER_CANDIDATE};
use crate::recent::EXAMPLE_HEADER_COUNT;
use crate::region::{BitPattern, Dimension, MaskField, RangeField, Region};

/// Bounds the CPU time of one pass. The remaining headers wait for the next one.
const MAX_CLUSTER_COUNT: usize = 160;
/// A flood with up to this many destinations or service ports gets a rule for each.
const MAX_LISTED_VALUE_COUNT: usize = 8;
/// The saving, in bits, below which a cluster is taken for chance.
const MIN_GAIN_BITS: f64 = 10.0;
/// With this many similar samples at other destinations, labeling has had enough to compare with.
const MIN_COMPARED_SAMPLE_COUNT: usize = 13;

/// Builds the candidates for the unusual headers of one mining pass.
pub(super) struct Covering<'a> {
    baseline: &'a BaselineView<'a>,
    /// Current headers that resemble the baseline, such as those of a flash crowd.
    ordinary_headers: &'a [&'a PacketHeader],
    is_protected: &'a dyn Fn(&Prefix) -> bool,
    /// The strictest comparison that a candidate needs.
    comparison: Comparison,
    cluster_count: usize,
    vector_count: u16,
    /// Each candidate with the number of headers that it covers.
    candidates: Vec<(usize, Candidate)>,
}

impl<'a> Covering<'a> {
    pub(super) fn new(
        baseline: &'a BaselineView<'a>,
        ordinary_headers: &'a [&'a PacketHeader],
        is_protected: &'a dyn Fn(&Prefix) -> bool,
    ) -> Self {
        Self {
            baseline,
            ordinary_headers,
            is_protected,
            comparison: Comparison::Site,
            cluster_count: 0,
            vector_count: 0,
            candidates: Vec::new(),
        }
    }

    /// Adds candidates for `headers`, which need `comparison` with the site's baseline.
    pub(super) fn cover_headers(&mut self, headers: &[&'a PacketHeader], comparison: Comparison) {
        self.comparison = comparison;
        for class_headers in group_by_class(headers) {
            let vector_id = self.allocate_vector_id();
            self.cover_cluster(&class_headers, &self.baseline.samples, vector_id);
        }
    }

    /// Returns the candidates, those that cover the most headers first.
    pub(super) fn into_candidates(mut self) -> Vec<Candidate> {
        self.candidates
            .sort_by_key(|(header_count, _)| std::cmp::Reverse(*header_count));
        super::limit_candidates(self.candidates.into_iter().map(|(_, candidate)| candidate))
    }

    fn allocate_vector_id(&mut self) -> u16 {
        self.vector_count += 1;
        self.vector_count
    }

    fn cover_cluster(
        &mut self,
        headers: &[&'a PacketHeader],
        samples: &[BaselineSample<'a>],
        vector_id: u16,
    ) {
        if headers.len() < MIN_CLUSTER_SIZE || self.cluster_count == MAX_CLUSTER_COUNT {
            return;
        }
        self.cluster_count += 1;
        let hull = Region::from_headers(headers);
        let destination = hull.get_destination();
        if !(self.is_protected)(&destination) {
            let next_bit = (1_u128 << 127).unbounded_shr(destination.length().into());
            let halves: (Vec<_>, Vec<_>) = headers
                .iter()
                .partition(|header| header.dst_addr & next_bit == 0);
            for half in <[_; 2]>::from(halves)
                .iter()
                .filter(|half| half.len() < headers.len())
            {
                self.cover_cluster(half, samples, vector_id);
            }
            return;
        }
        let target = extrapolate_region(headers);
        let samples = select_samples(samples, |header| target.contains_shape(header));
        let partitions = list_partitions(headers, MIN_CLUSTER_SIZE);
        let vectors = choose_vector_partition(&partitions);
        let partition = vectors
            .or_else(|| choose_listing_partition(&partitions))
            .or_else(|| self.choose_separating_partition(&partitions, &hull, &samples));
        if let Some(partition) = partition {
            self.cover_cluster(&partition.cluster, &samples, vector_id);
            let rest_id = if vectors.is_some() {
                self.allocate_vector_id()
            } else {
                vector_id
            };
            self.cover_cluster(&partition.rest, &samples, rest_id);
        } else {
            self.cover_vector(headers, &hull, &target, &samples, vector_id);
        }
    }

    /// Returns the partition whose parts avoid the most baseline samples, if it avoids enough.
    fn choose_separating_partition<'p>(
        &self,
        partitions: &'p [Partition<'a>],
        hull: &Region,
        samples: &[BaselineSample],
    ) -> Option<&'p Partition<'a>> {
        let inside = self
            .baseline
            .select_established(&select_samples(samples, |header| {
                self.is_relevant(hull, header)
            }));
        if inside.is_empty() || inside.len() <= 2 && self.is_small_part_of_flow(hull, &inside) {
            return None;
        }
        let subset: Vec<_> = inside.iter().step_by(inside.len().div_ceil(512)).collect();
        // The mean, over the headers, of the share of the samples that remain in a header's part.
        let measure_remaining_share = |partition: &Partition| {
            let parts = [&partition.cluster, &partition.rest];
            let pair_count: usize = parts
                .iter()
                .map(|part| {
                    let part_hull = Region::from_headers(part);
                    part.len()
                        * subset
                            .iter()
                            .filter(|sample| self.is_relevant(&part_hull, sample.header))
                            .count()
                })
                .sum();
            pair_count as f64 / (subset.len() * (parts[0].len() + parts[1].len())) as f64
        };
        let separates_cluster = |partition: &Partition| {
            let cluster_hull = extrapolate_region(&partition.cluster);
            let narrowed = match partition.dimension {
                Dimension::Range(field) => hull.with_range(field, cluster_hull.get_range(field)),
                Dimension::Mask(field) => hull.with_pattern(
                    field,
                    Region::from_headers(&partition.cluster).get_pattern(field),
                ),
            };
            subset
                .iter()
                .filter(|sample| self.is_relevant(&narrowed, sample.header))
                .count()
                * 2
                <= subset.len()
        };
        // Few flag combinations exist, so any of them may be a cluster without saving bits.
        let is_cluster = |partition: &Partition| {
            partition.gain_bits > MIN_GAIN_BITS
                || partition.dimension == Dimension::Mask(MaskField::Flags)
                    && partition.gain_bits > -MIN_GAIN_BITS
                    && count_distinct(&partition.rest, |header| header.tcp_flags)
                        < MAX_LISTED_VALUE_COUNT
        };
        partitions
            .iter()
            .filter(|partition| is_cluster(partition))
            .map(|partition| (measure_remaining_share(partition), partition))
            .filter(|(share, partition)| *share < 0.6 || separates_cluster(partition))
            .min_by(|(left, _), (right, _)| left.total_cmp(right))
            .map(|(_, partition)| partition)
    }

    /// Returns whether a rule for `region` must avoid the baseline sample `header`.
    fn is_relevant(&self, region: &Region, header: &PacketHeader) -> bool {
        // Without a history, the traffic to other destinations stands in for the victim's.
        (self.comparison == Comparison::NoBaseline || region.contains_destination(header))
            && region.contains_shape(header)
    }

    /// Returns whether the `established` samples in `region` are few beside those around it.
    fn is_small_part_of_flow(&self, region: &Region, established: &[BaselineSample]) -> bool {
        let neighborhood = region.build_neighborhood();
        self.baseline
            .count_local(|header| neighborhood.contains(header) && !region.contains(header))
            > 12.0 * estimate_local_count(established).max(0.1)
    }

    /// Adds the candidates for one vector, whose `headers` are not divided further.
    fn cover_vector(
        &mut self,
        headers: &[&'a PacketHeader],
        hull: &Region,
        target: &Region,
        samples: &[BaselineSample<'a>],
        vector_id: u16,
    ) {
        let ordinary: Vec<_> = self
            .ordinary_headers
            .iter()
            .filter(|header| target.contains(header))
            .map(|header| BaselineSample::from_established(header))
            .collect();
        let (mut relevant, elsewhere): (Vec<_>, Vec<_>) = samples
            .iter()
            .partition(|sample| self.is_relevant(target, sample.header));
        // The few headers of a surge that labeling took for unusual span the whole surge.
        let is_amid_surge = ordinary
            .iter()
            .filter(|sample| hull.contains(sample.header))
            .count()
            > 2 * headers.len();
        if is_amid_surge {
            relevant.extend(&ordinary);
        }
        let nearby_samples = [select_widespread_services(&elsewhere, hull), ordinary].concat();
        let region = extend_until_baseline(
            hull,
            target,
            &[
                self.baseline.select_established(&relevant),
                nearby_samples.clone(),
            ]
            .concat(),
        );
        let whole = Part {
            region,
            headers: headers.to_vec(),
            samples: select_samples(&relevant, |header| region.contains_shape(header)),
            nearby_samples: select_samples(&nearby_samples, |header| region.contains_shape(header)),
            volume_share: 1.0,
        };
        let has_counterexamples = samples
            .iter()
            .any(|sample| sample.remote_weight.is_some() && region.contains_shape(sample.header));
        let compared_count = elsewhere
            .iter()
            .filter(|sample| region.contains_shape(sample.header))
            .count();
        let is_compared = !is_amid_surge
            && headers.len() >= 3 * MIN_CLUSTER_SIZE
            && (has_counterexamples || compared_count >= MIN_COMPARED_SAMPLE_COUNT);
        let template = Candidate {
            comparison: if is_compared {
                self.comparison.max(Comparison::Destination)
            } else {
                self.comparison
            },
            vector_id,
            is_refined: has_counterexamples,
            ..Candidate::from_destination(hull.get_destination())
        };
        let parts = exclude_baseline(whole, |part| {
            let established = self.baseline.select_established(&part.samples);
            established.iter().any(|sample| sample.segment < 8)
                && !self.is_small_part_of_flow(&part.region, &established)
        });
        // A part with baseline samples is judged alone, so that it cannot fail the others.
        let (clean, doubtful): (Vec<_>, Vec<_>) = parts
            .into_iter()
            .partition(|part| self.baseline.select_established(&part.samples).is_empty());
        self.add_candidate(&clean, &region.build_neighborhood(), &template);
        for part in doubtful.into_iter().filter(|part| !part.headers.is_empty()) {
            let reference = build_reference(&part, has_counterexamples);
            let established = self.baseline.select_established(&part.samples);
            if self.comparison == Comparison::NoBaseline
                || !self.baseline.is_clearly_excessive(
                    &part.region,
                    &build_reference(&part, true),
                    &established,
                )
            {
                self.add_candidate(&[part], &reference, &template);
            }
        }
    }

    fn add_candidate(&mut self, parts: &[Part], reference: &Region, template: &Candidate) {
        let parts = &parts[..parts.len().min(MAX_MATCHES_PER_CANDIDATE)];
        let header_count: usize = parts.iter().map(|part| part.headers.len()).sum();
        if header_count == 0 {
            return;
        }
        let examples = (0..EXAMPLE_HEADER_COUNT)
            .flat_map(|index| parts.iter().filter_map(move |part| part.headers.get(index)));
        let candidate = Candidate {
            matches: parts.iter().map(|part| part.region.to_match()).collect(),
            reference: Some(reference.to_match()),
            example_headers: examples
                .take(EXAMPLE_HEADER_COUNT)
                .map(|header| **header)
                .collect(),
            ..template.clone()
        };
        self.candidates.push((header_count, candidate));
    }
}

/// Returns the region of whose baseline `part` may take a small fraction. Once no more of the
/// baseline can be excluded (`is_final`), it is wider for packets that make no flow by themselves.
fn build_reference(part: &Part, is_final: bool) -> Region {
    let neighborhood = part.region.build_neighborhood();
    let evidence_count = part
        .headers
        .iter()
        .filter(|header| find_evidence(header).is_some())
        .count();
    if !is_final {
        neighborhood
    } else if evidence_count * 10 >= part.headers.len() * 9
        && part.headers[0].get_tcp_flags().is_some()
    {
        part.region.build_service().join(&neighborhood)
    } else {
        neighborhood.with_pattern(MaskField::Flags, BitPattern::ANY)
    }
}

/// Returns the partition into vectors, which differ in several fields at once.
fn choose_vector_partition<'p, 'a>(partitions: &'p [Partition<'a>]) -> Option<&'p Partition<'a>> {
    let get_total_gain =
        |partition: &Partition| partition.gain_bits + partition.dependent_gain_bits;
    partitions
        .iter()
        .filter(|partition| {
            let smaller_size = partition.cluster.len().min(partition.rest.len()) as f64;
            partition.gain_bits > MIN_GAIN_BITS
                && partition.dependent_gain_bits > 4.0 * (MIN_GAIN_BITS + smaller_size)
                && has_dependent_field(partition)
        })
        .max_by(|left, right| get_total_gain(left).total_cmp(&get_total_gain(right)))
}

/// Returns whether most of the rest lies outside the cluster in a second dimension. One outlier
/// enlarges a hull too, but is no sign of dependence.
fn has_dependent_field(partition: &Partition) -> bool {
    let hull = Region::from_headers(&partition.cluster);
    let (cluster_size, rest_size) = (partition.cluster.len() as f64, partition.rest.len() as f64);
    Dimension::iter_all()
        .filter(|dimension| *dimension != partition.dimension)
        .any(|dimension| {
            let is_inside = |header: &&&PacketHeader| match dimension {
                Dimension::Range(field) => hull.get_range(field).contains(field.get_value(header)),
                Dimension::Mask(field) => hull.get_pattern(field).matches(field.get_bits(header)),
            };
            let inside_count = partition.rest.iter().filter(is_inside).count() as f64;
            let information = super::contrast::compute_entropy([cluster_size, rest_size])
                - super::contrast::compute_entropy([cluster_size, inside_count]);
            inside_count * 2.0 <= rest_size
                && (information > 11.0 || partition.rest.len() < MIN_CLUSTER_SIZE)
        })
}

/// Returns the partition that splits off one of a few destinations, source prefixes or ports, whose
/// common range would include others that the flood does not use.
fn choose_listing_partition<'p, 'a>(partitions: &'p [Partition<'a>]) -> Option<&'p Partition<'a>> {
    partitions
        .iter()
        .filter(|partition| {
            let Partition {
                dimension,
                cluster,
                rest,
                gain_bits,
                ..
            } = partition;
            let is_listable = matches!(
                dimension,
                Dimension::Mask(MaskField::Destination)
                    | Dimension::Range(
                        RangeField::DstPort | RangeField::SrcPort | RangeField::Protocol
                    )
            );
            let is_rest_small = rest.len() * 6 < cluster.len()
                || count_distinct(rest, |header| dimension.get_key(header))
                    < MAX_LISTED_VALUE_COUNT.min(rest.len() / 3 + 2);
            // Two prefixes or ranges that are far apart both shrink.
            let is_rest_compact =
                super::partition::get_extent_bits(&Region::from_headers(rest), *dimension) + 3.0
                    <= super::partition::get_extent_bits(
                        &Region::from_headers(rest).join(&Region::from_headers(cluster)),
                        *dimension,
                    );
            is_listable
                && *gain_bits > MIN_GAIN_BITS + 2.0 * cluster.len() as f64
                && (is_rest_small || is_rest_compact)
        })
        .max_by(|left, right| left.gain_bits.total_cmp(&right.gain_bits))
}

/// Returns the `samples` of services that run on several addresses around the destination of
/// `region`. A destination with little traffic has them too, although none of its samples show it.
fn select_widespread_services<'a>(
    samples: &[BaselineSample<'a>],
    region: &Region,
) -> Vec<BaselineSample<'a>> {
    let get_service = |sample: &BaselineSample| {
        let header = sample.header;
        (
            header.protocol,
            if header.src_port < 1024 {
                (header.src_port, 0)
            } else {
                (0, header.dst_port)
            },
        )
    };
    let mut subset: Vec<_> = samples
        .iter()
        .step_by(samples.len().div_ceil(1024).max(1))
        .copied()
        .collect();
    subset.sort_by_key(get_service);
    let is_widespread = |service: &&[BaselineSample]| {
        let headers: Vec<_> = service.iter().map(|sample| sample.header).collect();
        let destinations = Region::from_headers(&headers).get_destination();
        count_distinct(&headers, |header| header.dst_addr) >= 3
            && destinations
                .truncate(destinations.length().saturating_sub(2))
                .overlaps(&region.get_destination())
    };
    subset
        .chunk_by(|left, right| get_service(left) == get_service(right))
        .filter(is_widespread)
        .flatten()
        .copied()
        .collect()
}
