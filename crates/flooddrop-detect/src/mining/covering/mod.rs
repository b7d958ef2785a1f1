//! Covers a flood's headers with few regions that avoid the baseline of their destinations.

mod vector;

use flooddrop_core::{PacketHeader, Prefix};

use super::alternatives::{Alternatives, MAX_ALTERNATIVE_COUNT};
use super::baseline_view::{
    BaselineSample, BaselineView, estimate_local_count, mark_episodes, select_samples,
};
use super::clustering::{
    choose_listing_partition, choose_separating_partition, choose_vector_partition,
};
use super::contrast::{ContrastGoal, find_contrast};
use super::generalization::{extrapolate_region, inherit_conditions, remove_outlier};
use super::partition::list_partitions;
use super::protocol_evidence::is_one_reflection;
use super::{MIN_CLUSTER_SIZE, MiningInput, get_class, group_by_class, select_headers};
use crate::query::{Candidate, Comparison};
use crate::region::{RangeField, Region};

/// Bounds the CPU time of one pass. The remaining headers wait for the next one.
const MAX_CLUSTER_COUNT: usize = 160;
/// Fewer headers that are scattered over a prefix are taken for noise, and wait for more.
const MIN_SCATTERED_HEADER_COUNT: usize = 12;

/// Headers of one flood, and the region that very likely holds their distribution.
#[derive(Clone, Copy)]
struct Cluster<'a, 'c> {
    headers: &'c [&'a PacketHeader],
    target: Region,
    vector_id: u16,
    /// If present, each region of the cluster gets one match for each of these.
    alternatives: Option<&'c Alternatives>,
}

impl Cluster<'_, '_> {
    fn contains(&self, header: &PacketHeader) -> bool {
        self.target.contains(header) && self.alternatives.is_none_or(|list| list.contains(header))
    }
}

/// Builds the candidates for the unusual headers of one mining pass.
pub(super) struct Covering<'a> {
    input: &'a MiningInput<'a>,
    baseline: &'a BaselineView<'a>,
    /// Current headers that resemble the baseline, such as those of a flash crowd.
    ordinary_headers: &'a [&'a PacketHeader],
    /// The headers that no rule covers yet, sorted.
    passed_headers: Vec<&'a PacketHeader>,
    /// The strictest comparison that a candidate needs.
    comparison: Comparison,
    /// A vector with fewer headers gets no candidate.
    pub(super) min_vector_size: usize,
    cluster_count: usize,
    vector_count: u16,
    /// Each candidate with the number of passed headers that it covers.
    candidates: Vec<(usize, Candidate)>,
}

impl<'a> Covering<'a> {
    pub(super) fn new(
        input: &'a MiningInput<'a>,
        baseline: &'a BaselineView<'a>,
        ordinary_headers: &'a [&'a PacketHeader],
    ) -> Self {
        Self {
            input,
            baseline,
            ordinary_headers,
            passed_headers: Vec::new(),
            comparison: Comparison::Site,
            min_vector_size: 0,
            cluster_count: 0,
            vector_count: 0,
            candidates: Vec::new(),
        }
    }

    /// Adds candidates for `headers`, which need `comparison` with the site's baseline.
    pub(super) fn cover_headers(&mut self, headers: &[&'a PacketHeader], comparison: Comparison) {
        self.comparison = comparison;
        self.passed_headers = headers.to_vec();
        self.passed_headers.sort_unstable();
        for mut headers in group_by_class(headers) {
            let (class, flags) = (get_class(headers[0]), headers[0].tcp_flags);
            headers.extend(select_headers(&self.input.covered_headers, |header| {
                get_class(header) == class
                    && (comparison != Comparison::NoBaseline || header.tcp_flags == flags)
            }));
            let cluster = self.create_vector(&headers);
            let protocols = cluster.target.get_range(RangeField::Protocol);
            let samples = select_samples(&self.baseline.samples, |header| {
                header.attributes == headers[0].attributes
                    && protocols.contains(header.protocol.into())
            });
            self.cover_cluster(&cluster, &samples);
        }
    }

    /// Returns the candidates, those that cover the most headers first.
    pub(super) fn into_candidates(mut self) -> Vec<Candidate> {
        self.candidates
            .sort_by_key(|(header_count, _)| std::cmp::Reverse(*header_count));
        super::limit_candidates(self.candidates.into_iter().map(|(_, candidate)| candidate))
    }

    fn create_vector<'c>(&mut self, headers: &'c [&'a PacketHeader]) -> Cluster<'a, 'c> {
        self.vector_count += 1;
        Cluster {
            headers,
            target: extrapolate_region(headers),
            vector_id: self.vector_count,
            alternatives: None,
        }
    }

    fn count_passed(&self, headers: &[&PacketHeader]) -> usize {
        headers
            .iter()
            .filter(|header| self.passed_headers.binary_search(header).is_ok())
            .count()
    }

    /// Divides `cluster` as far as is useful. `class_samples` are the baseline samples of its class.
    fn cover_cluster(&mut self, cluster: &Cluster<'a, '_>, class_samples: &[BaselineSample<'a>]) {
        let Cluster {
            headers,
            target,
            alternatives,
            ..
        } = *cluster;
        if self.count_passed(headers) < MIN_CLUSTER_SIZE || self.cluster_count == MAX_CLUSTER_COUNT
        {
            return;
        }
        self.cluster_count += 1;
        let hull = Region::from_headers(headers);
        let destination = hull.get_destination();
        if !(self.input.is_protected)(&destination) {
            return self.cover_halves(cluster, destination, class_samples);
        }
        let partitions = list_partitions(headers, MIN_CLUSTER_SIZE);
        // The replies of one service to one address are one vector, however many forms they take.
        let is_divisible = !is_one_reflection(&hull, headers);
        let optional_partitions = if is_divisible { &partitions[..] } else { &[] };
        if let Some(partition) = choose_vector_partition(optional_partitions) {
            for part in [&partition.cluster, &partition.rest] {
                if part.len() < self.min_vector_size {
                    continue;
                }
                let vector = self.create_vector(part);
                self.cover_cluster(
                    &Cluster {
                        alternatives,
                        ..vector
                    },
                    class_samples,
                );
            }
            return;
        }
        let relevant = select_samples(class_samples, |header| self.is_relevant(&hull, header));
        let inside = self.baseline.select_established(&relevant);
        if !inside.is_empty()
            && let Some(headers) = &remove_outlier(headers)
        {
            let target = extrapolate_region(headers);
            return self.cover_cluster(
                &Cluster {
                    headers,
                    target,
                    ..*cluster
                },
                class_samples,
            );
        }
        if alternatives.is_none()
            && is_divisible
            && let Some(list) = self.find_alternatives(cluster, &inside, class_samples)
        {
            return self.cover_alternatives(cluster, list, class_samples);
        }
        let partition = choose_listing_partition(optional_partitions).or_else(|| {
            // No division avoids samples that are distributed like the flood.
            let is_clean = inside.is_empty()
                || self.is_small_part_of_flow(&hull, &inside)
                    && find_contrast(headers, &inside, ContrastGoal::BaselineConcentration)
                        .is_none();
            let is_inside =
                |region: &Region, header: &PacketHeader| self.is_relevant(region, header);
            (!is_clean)
                .then(|| choose_separating_partition(&partitions, &hull, &inside, is_inside))?
        });
        let Some(partition) = partition else {
            return self.cover_vector(cluster, &hull, class_samples);
        };
        // A part has too few samples to show when a ramp began, so it takes the vector's episodes.
        let class_samples = &mark_episodes(
            class_samples,
            &target,
            self.baseline.find_episodes(&relevant),
        );
        for part in [&partition.cluster, &partition.rest] {
            let target = inherit_conditions(part, partition.dimension, headers, &target);
            self.cover_cluster(
                &Cluster {
                    headers: part,
                    target,
                    ..*cluster
                },
                class_samples,
            );
        }
    }

    /// Covers the headers to each half of `destination` separately.
    fn cover_halves(
        &mut self,
        cluster: &Cluster<'a, '_>,
        destination: Prefix,
        class_samples: &[BaselineSample<'a>],
    ) {
        let headers = cluster.headers;
        let next_bit = (1_u128 << 127).unbounded_shr(destination.length().into());
        let halves: (Vec<_>, Vec<_>) = headers
            .iter()
            .partition(|header| header.dst_addr & next_bit == 0);
        for half in <[_; 2]>::from(halves)
            .iter()
            .filter(|half| (1..headers.len()).contains(&half.len()))
        {
            self.cover_cluster(
                &Cluster {
                    headers: half,
                    target: extrapolate_region(half),
                    ..*cluster
                },
                class_samples,
            );
        }
    }

    /// Returns the source networks of `cluster`, or the values that avoid the samples `inside` its hull.
    fn find_alternatives(
        &self,
        cluster: &Cluster,
        inside: &[BaselineSample],
        class_samples: &[BaselineSample],
    ) -> Option<Alternatives> {
        // A flood that its shape separates needs no list of networks that may be incomplete.
        let is_needed = |networks: &Alternatives| {
            let similar = select_samples(class_samples, |header| {
                cluster.target.contains_shape(header)
            });
            networks.len() <= MAX_ALTERNATIVE_COUNT / 3
                && cluster
                    .headers
                    .iter()
                    .all(|header| networks.contains(header))
                || !self.baseline.select_established(&similar).is_empty()
        };
        Alternatives::from_networks(cluster.headers)
            .filter(is_needed)
            .or_else(|| {
                (inside.len() > 2).then(|| Alternatives::from_values(cluster.headers, inside))?
            })
    }

    fn cover_alternatives(
        &mut self,
        cluster: &Cluster<'a, '_>,
        mut list: Alternatives,
        class_samples: &[BaselineSample<'a>],
    ) {
        list.keep_largest(&self.passed_headers);
        let (headers, rest): (Vec<_>, Vec<_>) = cluster
            .headers
            .iter()
            .partition(|header| list.contains(header));
        let inside = Cluster {
            headers: &headers,
            target: extrapolate_region(&headers),
            alternatives: Some(&list),
            ..*cluster
        };
        self.cover_cluster(
            &inside,
            &select_samples(class_samples, |header| list.contains(header)),
        );
        if rest.len() >= MIN_SCATTERED_HEADER_COUNT {
            let vector = self.create_vector(&rest);
            self.cover_cluster(&vector, class_samples);
        }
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
        let count = estimate_local_count(established);
        let local_count = established
            .iter()
            .filter(|sample| sample.remote_weight.is_none())
            .count() as f64;
        count < 0.0007 * self.baseline.count_local_samples() as f64
            && (count < 3.0
                || count
                    < 0.007
                        * self
                            .baseline
                            .count_local(|header| region.contains_destination(header)))
            && self
                .baseline
                .count_local(|header| neighborhood.contains(header))
                - local_count
                > 12.0 * count.max(0.1)
    }
}
