//! Builds the candidates for one vector: its widest safe region, less the services inside it.

use flooddrop_core::PacketHeader;

use super::{Cluster, Covering, MIN_SCATTERED_HEADER_COUNT};
use crate::mining::alternatives::Alternatives;
use crate::mining::baseline_view::{BaselineSample, select_samples};
use crate::mining::contrast::{ContrastGoal, find_contrast};
use crate::mining::exclusion::{Part, exclude_baseline};
use crate::mining::generalization::{extend_until_baseline, extrapolate_region};
use crate::mining::sources::{has_few_clients, remove_short_source};
use crate::mining::{
    MIN_CLUSTER_SIZE, MIN_SOURCE_COUNT, count_distinct, find_evidence, select_headers,
};
use crate::query::{Candidate, Comparison, MAX_MATCHES_PER_CANDIDATE};
use crate::recent::EXAMPLE_HEADER_COUNT;
use crate::region::{BitPattern, MaskField, RangeField, Region, get_width};

/// With this many similar samples at other destinations, labeling has had enough to compare with.
const MIN_COMPARED_SAMPLE_COUNT: usize = 13;
/// Two sets of this many samples show any difference that a rule could use.
const MIN_DISTRIBUTION_SAMPLE_COUNT: usize = 48;

impl<'a> Covering<'a> {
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

    /// Returns whether the miner's own current samples in `region` are distributed like the `similar`
    /// baseline. Unlike the shared headers, they were not selected for being anomalous.
    fn has_ordinary_traffic(&self, region: &Region, similar: &[BaselineSample]) -> bool {
        let local = self
            .input
            .local_traffic
            .iter()
            .map(|weighted| weighted.header);
        let current: Vec<_> = local.filter(|header| region.contains(header)).collect();
        let established = self.baseline.select_established(similar);
        current.len().min(established.len()) >= MIN_DISTRIBUTION_SAMPLE_COUNT
            && find_contrast(&current, &established, ContrastGoal::ShapeDifference).is_none()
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
            .filter(|header| cluster.contains(header));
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
    pub(super) fn cover_vector(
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
        let ordinary = select_headers(self.ordinary_headers, |header| cluster.contains(header));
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
            && (has_counterexamples || compared_count >= MIN_COMPARED_SAMPLE_COUNT)
            && !self.has_ordinary_traffic(&region, &similar);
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
        // The neighborhood of the whole region would hold the services that were excluded from it.
        if let Some(largest) = clean.first() {
            self.add_candidate(
                &clean,
                cluster.alternatives,
                &largest.region.build_neighborhood(),
                &template,
            );
        }
        // The site cannot object to a transfer in a part, since its baseline has none.
        let is_mostly_flood = |part: &Part| {
            select_samples(&surge, |header| part.region.contains(header)).len() < part.headers.len()
        };
        for part in doubtful.into_iter().filter(is_mostly_flood) {
            let reference = build_reference(&part, has_counterexamples);
            let established = self.baseline.select_established(&part.samples);
            if self.comparison == Comparison::NoBaseline
                || !self.baseline.is_clearly_excessive(
                    &part.region,
                    &build_reference(&part, true),
                    &established,
                )
            {
                self.add_candidate(&[part], cluster.alternatives, &reference, &template);
            }
        }
    }

    fn add_candidate(
        &mut self,
        parts: &[Part],
        alternatives: Option<&Alternatives>,
        reference: &Region,
        template: &Candidate,
    ) {
        let parts = &parts[..parts
            .len()
            .min(MAX_MATCHES_PER_CANDIDATE / alternatives.map_or(1, Alternatives::len))];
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
                .flat_map(|part| {
                    alternatives.map_or_else(
                        || vec![part.region],
                        |list| list.restrict_region(part.region),
                    )
                })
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
