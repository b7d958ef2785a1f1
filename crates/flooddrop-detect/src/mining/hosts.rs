//! Finds floods of ordinary packets from a few scattered hosts, which only their addresses separate.

use std::collections::BTreeSet;

use flooddrop_core::PacketHeader;

use super::bulk_transfer::{count_connections, is_bare_ack, is_large};
use super::generalization::extrapolate_region;
use super::sources::{MAX_CLIENT_COUNT, has_few_clients};
use super::{MIN_SOURCE_COUNT, MiningInput, get_class, select_headers};
use crate::query::{Candidate, MAX_MATCHES_PER_CANDIDATE};
use crate::recent::EXAMPLE_HEADER_COUNT;
use crate::region::{BitPattern, Dimension, MaskField, Region};
use crate::segments::SegmentSet;

/// Fewer headers do not show whether the hosts are equally busy.
const MIN_HEADER_COUNT: usize = 128;
const MIN_HEADERS_PER_HOST: usize = 3;
/// Fewer baseline samples do not show whether a service normally has many clients.
const MIN_SERVICE_SAMPLE_COUNT: usize = 24;

/// Returns candidates with one match per host for the floods among the `ordinary` headers.
pub(super) fn mine_host_floods(ordinary: &[&PacketHeader], input: &MiningInput) -> Vec<Candidate> {
    let get_target = |header: &PacketHeader| (get_class(header), header.dst_addr);
    let mut sorted = ordinary.to_vec();
    sorted.sort_by_key(|header| (get_target(header), header.src_addr));
    let mut candidates = Vec::new();
    for passed in sorted.chunk_by(|left, right| get_target(left) == get_target(right)) {
        let covered = select_headers(&input.covered_headers, |header| {
            get_target(header) == get_target(passed[0])
        });
        let mut hosts = group_by_host(&[&covered, passed].concat());
        if hosts.len() < MIN_SOURCE_COUNT {
            continue;
        }
        let old_samples = input.baseline.samples.iter().filter(|sample| {
            SegmentSet::OLD.contains(sample.segment)
                && get_class(sample.header) == get_class(passed[0])
        });
        let baseline: Vec<_> = old_samples.map(|sample| sample.header).collect();
        let mut new_sources: BTreeSet<_> = hosts.iter().map(|host| host[0].src_addr).collect();
        for header in &baseline {
            new_sources.remove(&header.src_addr);
        }
        hosts.retain(|host| new_sources.contains(&host[0].src_addr));
        // The clients of a crowd are unequally busy. So are the hosts of a flood once some have rules.
        let Some(region) = find_flood_region(&hosts, &baseline)
            .filter(|_| are_equally_busy(&hosts))
            .or_else(|| find_flood_region(&group_by_host(&covered), &baseline))
        else {
            continue;
        };
        let is_passed = |host: &&PacketHeader| {
            passed
                .binary_search_by_key(&host.src_addr, |header| header.src_addr)
                .is_ok()
        };
        let hosts: Vec<_> = hosts
            .iter()
            .filter(|host| !may_be_transfer(host) || host.len() < MIN_HEADER_COUNT / 4)
            .map(|host| host[0])
            .filter(is_passed)
            .collect();
        let build_match = |host: &&PacketHeader| {
            region
                .with_condition_of(
                    &Region::from_header(host),
                    Dimension::Mask(MaskField::Source),
                )
                .to_match()
        };
        candidates.extend(hosts.chunks(MAX_MATCHES_PER_CANDIDATE).map(|hosts| {
            Candidate {
                matches: hosts.iter().map(build_match).collect(),
                reference: Some(region.to_match()),
                has_few_clients: true,
                example_headers: hosts
                    .iter()
                    .take(EXAMPLE_HEADER_COUNT)
                    .map(|host| **host)
                    .collect(),
                ..Candidate::from_destination(region.get_destination())
            }
        }));
    }
    candidates
}

/// Returns the headers of each source that has several.
fn group_by_host<'a>(headers: &[&'a PacketHeader]) -> Vec<Vec<&'a PacketHeader>> {
    let mut sorted = headers.to_vec();
    sorted.sort_by_key(|header| header.src_addr);
    let hosts = sorted.chunk_by(|left, right| left.src_addr == right.src_addr);
    hosts
        .filter(|host| host.len() >= MIN_HEADERS_PER_HOST + headers.len() / (3 * MAX_CLIENT_COUNT))
        .map(<[_]>::to_vec)
        .collect()
}

/// If `hosts` send a flood, returns its region without a source condition.
///
/// A service that normally has few clients may get new ones, so it has no such floods.
fn find_flood_region(hosts: &[Vec<&PacketHeader>], baseline: &[&PacketHeader]) -> Option<Region> {
    let headers = hosts.concat();
    if !(MIN_SOURCE_COUNT..=MAX_CLIENT_COUNT).contains(&hosts.len())
        || headers.len() < MIN_HEADER_COUNT
        || may_be_transfer(&headers)
    {
        return None;
    }
    let region = extrapolate_region(&headers).with_pattern(MaskField::Source, BitPattern::ANY);
    let service = select_headers(baseline, |header| region.contains_shape(header));
    (service.len() >= MIN_SERVICE_SAMPLE_COUNT && !has_few_clients(&service)).then_some(region)
}

/// Returns whether `headers` are of a few connections, or mostly data, or mostly acknowledgements.
fn may_be_transfer(headers: &[&PacketHeader]) -> bool {
    let is_majority =
        |predicate| select_headers(headers, predicate).len() * 10 >= headers.len() * 7;
    [is_large, is_bare_ack].into_iter().any(is_majority)
        || count_connections(headers) * 10 <= headers.len() * 9
}

/// Returns whether the header counts of `hosts` vary by under 30%, beyond their sampling error.
fn are_equally_busy(hosts: &[Vec<&PacketHeader>]) -> bool {
    let counts = hosts.iter().map(|host| host.len() as f64);
    let mean = counts.clone().sum::<f64>() / hosts.len() as f64;
    let variance = counts.map(|count| (count - mean).powi(2)).sum::<f64>() / hosts.len() as f64;
    variance < mean + (0.3 * mean).powi(2)
}
