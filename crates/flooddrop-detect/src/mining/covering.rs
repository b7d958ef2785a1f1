//! Covers a flood's headers with few regions that avoid the baseline of their destinations.

use flooddrop_core::PacketHeader;

use super::baseline_view::{
    BaselineSample, BaselineView, estimate_local_count, mark_episodes, select_samples,
};
use super::clustering::{
    choose_listing_partition, choose_separating_partition, choose_vector_partition,
};
use super::exclusion::{Part, exclude_baseline};
use super::generalization::{extend_until_baseline, extrapolate_region, inherit_conditions};
use super::partition::list_partitions;
use super::protocol_evidence::{find_evidence, is_one_reflection};
use super::sources::{
    find_source_networks, has_few_clients, remove_short_source, restrict_to_networks,
};
use super::{
    MIN_CLUSTER_SIZE, MIN_SOURCE_COUNT, MiningInput, count_distinct, get_class, group_by_class,
    select_headers,
};
use crate::query::{Candidate, Comparison, MAX_MATCHES_PER_CANDIDATE};
use crate::recent::EXAMPLE_HEADER_COUNT;
use crate::region::{BitPattern, MaskField, RangeField, Region, get_width};

/// Bounds the CPU time of one pass. The remaining headers wait for the next one.
const MAX_CLUSTER_COUNT: usize = 160;
/// With this many similar samples at other destinations, labeling has had enough to compare with.
const MIN_COMPARED_SAMPLE_COUNT: usize = 13;
/// Fewer headers that are scattered over a prefix are taken for noise, and wait for more.
const MIN_SCATTERED_HEADER_COUNT: usize = 12;
/// The most source networks of one vector that one pass covers.
const MAX_NETWORK_COUNT: usize = 24;

/// Headers of one flood, and the region that very likely holds their distribution.
#[derive(Clone, Copy)]
struct Cluster<'a, 'c> {
    headers: &'c [&'a PacketHeader],
    target: Region,
    vector_id: u16,
    /// If not empty, each region of the cluster gets one match for each of these sources.
    networks: &'c [BitPattern],
}

impl Cluster<'_, '_> {
    fn contains_source(&self, header: &PacketHeader) -> bool {
        self.networks.is_empty()
            || self
                .networks
                .iter()
                .any(|network| network.matches(header.src_addr))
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
            networks: &[],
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
            networks,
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
            return;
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
                self.cover_cluster(&Cluster { networks, ..vector }, class_samples);
            }
            return;
        }
        let relevant = select_samples(class_samples, |header| self.is_relevant(&hull, header));
        if networks.is_empty() && is_divisible && self.cover_by_networks(cluster, class_samples) {
            return;
        }
        let partition = choose_listing_partition(optional_partitions).or_else(|| {
            let inside = self.baseline.select_established(&relevant);
            let is_clean = inside.is_empty()
                || inside.len() <= 2 && self.is_small_part_of_flow(&hull, &inside);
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

    /// Covers `cluster` with the same regions for each of its source networks, if it has several.
    /// Mining each network by itself would leave too few headers for its rare values.
    fn cover_by_networks(
        &mut self,
        cluster: &Cluster<'a, '_>,
        class_samples: &[BaselineSample<'a>],
    ) -> bool {
        let mut networks = find_source_networks(cluster.headers);
        let select_inside = |networks: &[BitPattern]| {
            select_headers(cluster.headers, |header| {
                Cluster {
                    networks,
                    ..*cluster
                }
                .contains_source(header)
            })
        };
        // A flood that its shape separates needs no list of networks, which may be incomplete.
        let similar = || {
            select_samples(class_samples, |header| {
                cluster.target.contains_shape(header)
            })
        };
        let inside_count = select_inside(&networks).len();
        if networks.len() < 2
            || inside_count * 4 < cluster.headers.len() * 3
            || (inside_count < cluster.headers.len() || networks.len() > MAX_NETWORK_COUNT / 3)
                && self.baseline.select_established(&similar()).is_empty()
        {
            return false;
        }
        networks.sort_by_cached_key(|network| {
            std::cmp::Reverse(self.count_passed(&select_inside(&[*network])))
        });
        networks.truncate(MAX_NETWORK_COUNT);
        let headers = select_inside(&networks);
        let inside = Cluster {
            headers: &headers,
            target: extrapolate_region(&headers),
            networks: &networks,
            ..*cluster
        };
        self.cover_cluster(
            &inside,
            &select_samples(class_samples, |header| inside.contains_source(header)),
        );
        let rest = select_headers(cluster.headers, |header| !inside.contains_source(header));
        if rest.len() >= MIN_SCATTERED_HEADER_COUNT {
            let vector = self.create_vector(&rest);
            self.cover_cluster(&vector, class_samples);
        }
        true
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
        count < 0.0003 * self.baseline.count_local_samples() as f64
            && self
                .baseline
                .count_local(|header| neighborhood.contains(header) && !region.contains(header))
                > 12.0 * count.max(0.1)
    }

    /// Returns whether `headers` are a few clients of a service, and differ from its other clients
    /// only by their addresses. The anomaly score singles out the busiest clients of a surge.
    fn is_ordinary_client(
        &self,
        headers: &[&PacketHeader],
        hull: &Region,
        class_samples: &[BaselineSample],
    ) -> bool {
        let has_few_clients = hull.get_pattern(MaskField::Source).mask.count_ones() >= 8
            && count_distinct(headers, |header| header.src_addr)
                < headers.len().min(MIN_SOURCE_COUNT);
        if !has_few_clients
            || !RangeField::PORTS
                .iter()
                .any(|field| get_width(hull.get_range(*field)) < 1024)
        {
            return false;
        }
        let any_client =
            extrapolate_region(headers).with_pattern(MaskField::Source, BitPattern::ANY);
        let established = self
            .baseline
            .select_established(&select_samples(class_samples, |header| {
                any_client.contains_shape(header)
            }));
        established.len() > 1 && !self.is_small_part_of_flow(&any_client, &established)
    }

    /// Returns the widest region for `cluster` that the baseline allows, before any exclusions.
    /// `surge` are current headers that the region must avoid too.
    fn extend_cluster(
        &self,
        cluster: &Cluster<'a, '_>,
        hull: &Region,
        class_samples: &[BaselineSample<'a>],
        surge: &[BaselineSample<'a>],
    ) -> Part<'a> {
        let target = &cluster.target;
        // A region from few headers holds only a part of each service that the flood overlaps,
        // and perhaps none of its samples. The services are thus looked up by their ports alone.
        let services = RangeField::PORTS
            .iter()
            .fold(target.build_service(), |region, field| {
                region.with_range(*field, target.get_range(*field))
            });
        let service_region = if cluster.headers.len() < 32 {
            services
        } else {
            *target
        };
        let (service_samples, elsewhere): (Vec<_>, Vec<_>) =
            select_samples(class_samples, |header| {
                service_region.contains_shape(header)
            })
            .into_iter()
            .partition(|sample| self.is_relevant(&service_region, sample.header));
        let ordinary = self
            .ordinary_headers
            .iter()
            .filter(|header| target.contains(header) && cluster.contains_source(header));
        let mut whole = Part {
            region: *target,
            headers: cluster.headers.to_vec(),
            samples: [
                &select_samples(&service_samples, |header| target.contains_shape(header)),
                surge,
            ]
            .concat(),
            nearby_samples: select_widespread_services(&elsewhere, hull),
            volume_share: 1.0,
        };
        whole
            .nearby_samples
            .extend(ordinary.map(|header| BaselineSample::from_established(header)));

        let mut obstacles =
            whole.remove_excludable_services(self.baseline.select_established(&whole.samples));
        if surge.is_empty()
            && !obstacles.is_empty()
            && self.is_small_part_of_flow(target, &obstacles)
        {
            obstacles.clear();
        }
        let neighborhood = target.build_neighborhood();
        let neighbor_count = class_samples
            .iter()
            .filter(|sample| neighborhood.contains_shape(sample.header))
            .count();
        if neighbor_count
            < 8 * elsewhere
                .iter()
                .filter(|sample| target.contains_shape(sample.header))
                .count()
        {
            let nearby = whole
                .remove_excludable_services(select_samples(&whole.nearby_samples, |header| {
                    target.contains_shape(header)
                }));
            // A narrow margin does not spare a service that lies mostly within the flood.
            if select_samples(&nearby, |header| hull.contains_shape(header)).len() * 2
                < nearby.len()
            {
                obstacles.extend(nearby);
            }
        }
        whole.region = extend_until_baseline(hull, target, &obstacles);
        whole
            .samples
            .retain(|sample| whole.region.contains_shape(sample.header));
        whole
            .nearby_samples
            .retain(|sample| whole.region.contains_shape(sample.header));
        whole.nearby_samples.extend(
            service_samples
                .iter()
                .filter(|sample| !target.contains_shape(sample.header)),
        );
        whole
    }

    /// Adds the candidates for one vector, whose headers are not divided further.
    fn cover_vector(
        &mut self,
        cluster: &Cluster<'a, '_>,
        hull: &Region,
        class_samples: &[BaselineSample<'a>],
    ) {
        let (headers, destination) = (cluster.headers, hull.get_destination());
        if headers.len() < MIN_SCATTERED_HEADER_COUNT
            && destination.length() < destination.family().bit_count()
        {
            return;
        }
        if self.is_ordinary_client(headers, hull, class_samples) {
            return;
        }
        let mut regions = [*hull, cluster.target];
        if has_few_clients(headers) {
            regions = regions.map(remove_short_source);
        }
        let (hull, cluster) = (
            &regions[0],
            &Cluster {
                target: regions[1],
                ..*cluster
            },
        );
        // The few headers of a surge that labeling took for unusual span the whole surge.
        let ordinary = select_headers(self.ordinary_headers, |header| {
            cluster.target.contains(header) && cluster.contains_source(header)
        });
        let is_amid_surge = ordinary
            .iter()
            .filter(|header| hull.contains(header))
            .count()
            > 2 * headers.len();
        let surge: Vec<_> = ordinary
            .into_iter()
            .filter(|_| is_amid_surge)
            .map(BaselineSample::from_established)
            .collect();
        let whole = self.extend_cluster(cluster, hull, class_samples, &surge);
        let region = whole.region;

        let similar = select_samples(class_samples, |header| region.contains_shape(header));
        let has_counterexamples = similar.iter().any(|sample| sample.remote_weight.is_some());
        let compared_count = similar
            .iter()
            .filter(|sample| !region.contains_destination(sample.header))
            .count();
        let is_compared = !is_amid_surge
            && headers.len() >= 3 * MIN_CLUSTER_SIZE
            && (has_counterexamples || compared_count >= MIN_COMPARED_SAMPLE_COUNT);
        let template = Candidate {
            aggregate: (self.input.find_victim)(&destination).unwrap_or(destination),
            comparison: if is_compared {
                self.comparison.max(Comparison::Destination)
            } else {
                self.comparison
            },
            vector_id: cluster.vector_id,
            is_refined: has_counterexamples,
            ..Candidate::from_destination(destination)
        };
        let parts = exclude_baseline(whole, self.baseline, |region, established| {
            self.is_small_part_of_flow(region, established)
        });
        // A part with baseline samples is judged alone, so that it cannot fail the others.
        let (clean, doubtful): (Vec<_>, Vec<_>) = parts
            .into_iter()
            .partition(|part| self.baseline.select_established(&part.samples).is_empty());
        self.add_candidate(
            &clean,
            cluster.networks,
            &region.build_neighborhood(),
            &template,
        );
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
                self.add_candidate(&[part], cluster.networks, &reference, &template);
            }
        }
    }

    fn add_candidate(
        &mut self,
        parts: &[Part],
        networks: &[BitPattern],
        reference: &Region,
        template: &Candidate,
    ) {
        let parts = &parts[..parts
            .len()
            .min(MAX_MATCHES_PER_CANDIDATE / networks.len().max(1))];
        let passed_count: usize = parts
            .iter()
            .map(|part| self.count_passed(&part.headers))
            .sum();
        if passed_count == 0 {
            return;
        }
        // Existing rules cover a part that has many headers and none that pass.
        let parts: Vec<_> = parts
            .iter()
            .filter(|part| part.headers.len() < 32 || self.count_passed(&part.headers) > 0)
            .collect();
        let examples = (0..EXAMPLE_HEADER_COUNT)
            .flat_map(|index| parts.iter().filter_map(move |part| part.headers.get(index)));
        let candidate = Candidate {
            matches: parts
                .iter()
                .flat_map(|part| restrict_to_networks(part.region, networks))
                .map(Region::to_match)
                .collect(),
            reference: Some(reference.to_match()),
            has_few_clients: has_few_clients(
                &parts
                    .iter()
                    .flat_map(|part| part.headers.clone())
                    .collect::<Vec<_>>(),
            ),
            example_headers: examples
                .take(EXAMPLE_HEADER_COUNT)
                .map(|header| **header)
                .collect(),
            ..template.clone()
        };
        self.candidates.push((passed_count, candidate));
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
