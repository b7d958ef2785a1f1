//! The fresh headers on which rule sets are evaluated.

use std::sync::{Arc, Mutex, OnceLock};

use flooddrop_core::{Match, PacketHeader};
use flooddrop_traffic::{Flow, FlowGenerator, FlowKind};
use foldhash::HashMap;
use rayon::prelude::*;

use crate::scenario::Scenario;

/// No server's generator uses this stream.
const SCORER_STREAM_SEED: u64 = u64::MAX;
/// The most headers of one flow that are drawn in search of packets to victims.
const MAX_VICTIM_DRAWS: usize = 1_000_000;
/// A flow's packets to one flood's victims get this fraction of the flow's sample size.
const VICTIM_SAMPLE_DIVISOR: usize = 10;

/// A sample of one flow's packets, or of a subset of them.
#[derive(Debug)]
pub(super) struct Population {
    pub(super) flow_index: usize,
    /// If set, the subset is the packets to the victims of the flow with this index.
    pub(super) flood_index: Option<usize>,
    /// The subset's share of the flow. A flood's subset is its packets that are not allowlisted.
    pub(super) share: f64,
    pub(super) header_count: usize,
}

type DrawnPopulation = (Population, Vec<PacketHeader>);
type HeaderIndexes = Arc<[usize]>;

/// The headers of all populations, sorted by destination.
pub(super) struct HeaderSample {
    /// The first elements are the whole flows, in order.
    pub(super) populations: Vec<Population>,
    /// Each header with the index of its population.
    pub(super) headers: Vec<(PacketHeader, usize)>,
    match_cache: Mutex<HashMap<Match, Arc<OnceLock<HeaderIndexes>>>>,
}

impl HeaderSample {
    pub(super) fn draw(scenario: &Scenario, headers_per_flow: usize) -> Self {
        let flow_indexes = || (0..scenario.flows.len()).into_par_iter();
        let whole_flows = flow_indexes().map(|index| draw_flow(scenario, index, headers_per_flow));
        let victim_subsets = flow_indexes()
            .filter(|&index| scenario.flows[index].kind == FlowKind::Legitimate)
            .flat_map_iter(|index| draw_victim_subsets(scenario, index, headers_per_flow));
        let drawn: Vec<_> = whole_flows.chain(victim_subsets).collect();
        let (mut populations, mut headers) = (Vec::new(), Vec::new());
        for (index, (population, members)) in drawn.into_iter().enumerate() {
            populations.push(population);
            headers.extend(members.into_iter().map(|header| (header, index)));
        }
        headers.par_sort_unstable_by_key(|(header, _)| header.dst_addr);
        Self {
            populations,
            headers,
            match_cache: Mutex::default(),
        }
    }

    /// Returns the indexes of the headers that the reference matcher accepts. Each distinct match is
    /// evaluated once for the whole fleet.
    pub(super) fn find_matching_headers(&self, matcher: &Match) -> HeaderIndexes {
        let mut cache = self
            .match_cache
            .lock()
            .expect("no holder of the lock panics");
        let entry = Arc::clone(cache.entry(matcher.clone()).or_default());
        drop(cache);
        Arc::clone(entry.get_or_init(|| {
            let (first, last) = matcher.dst_addr.map_or((0, u128::MAX), |prefix| {
                (prefix.bits(), prefix.bits() | !prefix.mask())
            });
            let start = self
                .headers
                .partition_point(|(header, _)| header.dst_addr < first);
            let end = self
                .headers
                .partition_point(|(header, _)| header.dst_addr <= last);
            (start..end)
                .filter(|&index| matcher.matches(&self.headers[index].0))
                .collect()
        }))
    }
}

pub(super) fn create_generator(flow: &Flow) -> FlowGenerator {
    FlowGenerator::new(flow, SCORER_STREAM_SEED)
}

fn draw_flow(scenario: &Scenario, flow_index: usize, draw_count: usize) -> DrawnPopulation {
    let flow = &scenario.flows[flow_index];
    let is_scored = |header: &PacketHeader| {
        flow.kind == FlowKind::Legitimate || !scenario.is_allowlisted(header)
    };
    let headers: Vec<_> = create_generator(flow)
        .take(draw_count)
        .filter(is_scored)
        .collect();
    let share = headers.len() as f64 / draw_count as f64;
    (
        Population {
            flow_index,
            flood_index: None,
            share,
            header_count: headers.len(),
        },
        headers,
    )
}

fn draw_victim_subsets(
    scenario: &Scenario,
    flow_index: usize,
    headers_per_flow: usize,
) -> Vec<DrawnPopulation> {
    let flow = &scenario.flows[flow_index];
    let target_count = headers_per_flow / VICTIM_SAMPLE_DIVISOR;
    let mut generator = create_generator(flow);
    let mut floods_by_destination: HashMap<_, Vec<usize>> = HashMap::default();
    let mut hits = vec![(0_usize, Vec::new()); scenario.flows.len()];
    for header in generator.by_ref().take(MAX_VICTIM_DRAWS) {
        let flood_indexes = floods_by_destination
            .entry(header.destination())
            .or_insert_with(|| {
                let floods = scenario
                    .iter_floods()
                    .filter(|(_, flood)| flood.can_produce_destination(&header));
                floods.map(|(index, _)| index).collect()
            });
        for &flood_index in flood_indexes.iter() {
            let (hit_count, headers) = &mut hits[flood_index];
            *hit_count += 1;
            if headers.len() < target_count {
                headers.push(header);
            }
        }
    }
    let mut subsets = Vec::new();
    for (flood_index, (hit_count, mut headers)) in
        hits.into_iter().enumerate().filter(|(_, hit)| hit.0 > 0)
    {
        // A synthetic flow draws its fields independently within an address family, so a fresh
        // header with the destination of a hit is a fresh header to a victim.
        for index in (hit_count..target_count).filter(|_| !flow.is_capture()) {
            let hit: PacketHeader = headers[index % hit_count];
            let fresh = generator.find(|header| header.family() == hit.family());
            headers.extend(fresh.map(|fresh| PacketHeader {
                dst_addr: hit.dst_addr,
                ..fresh
            }));
        }
        let share = hit_count as f64 / MAX_VICTIM_DRAWS as f64;
        subsets.push((
            Population {
                flow_index,
                flood_index: Some(flood_index),
                share,
                header_count: headers.len(),
            },
            headers,
        ));
    }
    subsets
}

/// Returns whether `fraction`, measured on `header_count` headers, is within four standard errors
/// of `limit`.
pub(super) fn is_near_limit(fraction: f64, limit: f64, header_count: usize) -> bool {
    (fraction - limit).abs() < 4.0 * (limit * (1.0 - limit) / header_count as f64).sqrt()
}
