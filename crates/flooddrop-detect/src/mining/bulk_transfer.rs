//! Recognizes bulk transfers, which are unlike the baseline and yet legitimate.

use std::collections::BTreeSet;

use flooddrop_core::tcp_flags::{ACK, CWR, ECE, PSH};
use flooddrop_core::{Fragment, PacketHeader, ValueRange, protocol};

use super::baseline_view::{BaselineView, select_samples};
use super::sources::MAX_CLIENT_COUNT;
use super::{MiningInput, count_distinct, find_evidence, get_class, select_headers};
use crate::query::{Candidate, Comparison};
use crate::region::{BitPattern, FIRST_EPHEMERAL_PORT, MaskField, RangeField, Region};

/// Packets of at least this IP length carry bulk data.
const LARGE_LENGTH: u16 = 1000;
/// The IP length of an IPv6 packet with the longest TCP header and no data.
const MAX_ACK_LENGTH: u16 = 100;
/// The most source ports of a transfer, or the most sources of one whose ports never repeat.
const MAX_STREAM_COUNT: usize = 16;
/// Nearly every path carries packets of this IP length.
const MIN_PATH_MTU: u32 = 1330;
/// This many independent hosts do not change in the same way at the same time.
const MIN_IMITATED_CLIENT_COUNT: usize = 3;
/// Fewer headers of a transfer may all have different sources.
const MIN_CLASSIFIED_HEADER_COUNT: usize = 40;
/// With fewer samples of a service, the miner does not know whether it has large packets.
const MIN_SERVICE_SAMPLE_COUNT: f64 = 48.0;

/// The headers that belong to transfers.
#[derive(Default)]
pub(super) struct Transfers<'a> {
    pub(super) confirmed: BTreeSet<&'a PacketHeader>,
    /// Transfers if the site's baseline has large packets of their service. The miner's is too small.
    unconfirmed: BTreeSet<&'a PacketHeader>,
}

impl<'a> Transfers<'a> {
    /// Adds the uploads and the downloads among `headers`.
    pub(super) fn add_headers(&mut self, headers: &[&'a PacketHeader], input: &MiningInput) {
        self.add_uploads(headers, input);
        self.confirmed.extend(find_downloads(headers, input));
    }

    /// Adds large data packets from a few sources to one address.
    ///
    /// A transfer's source, port, TTL and window are constant, so it is unlike the baseline. But they
    /// are constant in every connection, and so are no evidence of a flood.
    fn add_uploads(&mut self, headers: &[&'a PacketHeader], input: &MiningInput) {
        let get_service = |header: &PacketHeader| {
            (
                get_class(header),
                header.dst_addr,
                header.dst_port.min(1024),
            )
        };
        let mut sorted = headers.to_vec();
        sorted.sort_by_key(|header| get_service(header));
        for service in sorted.chunk_by(|left, right| get_service(left) == get_service(right)) {
            let large = select_headers(service, carries_bulk_data);
            if large.is_empty() {
                continue;
            }
            let is_mostly_large = |count: usize| large.len() * 10 >= count * 7;
            let is_undecided = large.len() < MIN_CLASSIFIED_HEADER_COUNT
                && is_mostly_large(service.len())
                && large[0].protocol == protocol::TCP
                && !input
                    .covered_headers
                    .iter()
                    .any(|header| get_service(header) == get_service(large[0]))
                && large.len() * 8 >= headers.len();
            let group = &remove_single_header_sources(&large);
            if !(is_undecided || has_few_connections(group)) || !has_full_segments(group) {
                continue;
            }
            let sources: BTreeSet<_> = group.iter().map(|header| header.src_addr).collect();
            let transfer = select_headers(service, |header| sources.contains(&header.src_addr));
            if is_mostly_large(transfer.len()) && !imitates_clients(group, input) {
                match is_bulk_service(group, &input.baseline) {
                    Some(true) => self.confirmed.extend(transfer),
                    None => self.unconfirmed.extend(transfer),
                    Some(false) => {}
                }
            }
        }
    }
}

/// Returns `candidate`, unless most of the anomalous headers that it matches are a transfer's.
///
/// Labeling may take a part of a transfer for ordinary, and a few other headers then span it.
pub(super) fn exclude_transfers(
    mut candidate: Candidate,
    input: &MiningInput,
) -> Option<Candidate> {
    let regions: Vec<_> = candidate.matches.iter().map(Region::from_match).collect();
    let anomalous = input.header_groups.concat();
    let matched = select_headers(&anomalous, |header| {
        regions.iter().any(|region| region.contains(header))
    });
    let sources: BTreeSet<_> = matched.iter().map(|header| header.src_addr).collect();
    if sources.len() * 2 > matched.len() {
        return Some(candidate);
    }
    let mut transfers = Transfers::default();
    transfers.add_headers(
        &select_headers(&anomalous, |header| sources.contains(&header.src_addr)),
        input,
    );
    let holds_majority = |set: &BTreeSet<&PacketHeader>| {
        select_headers(&matched, |header| set.contains(header)).len() * 2 > matched.len()
    };
    if holds_majority(&transfers.unconfirmed) {
        let service = Region::from_headers(&matched).build_service();
        let service = service.with_range(RangeField::SrcPort, RangeField::SrcPort.get_full_range());
        let reference = regions
            .iter()
            .fold(with_large_lengths(service), Region::join);
        candidate.reference = Some(reference.to_match());
        candidate.comparison = Comparison::Reference;
    }
    // Together with the clients that it imitates, a flood passes for a transfer too.
    let mut matched_transfers = Transfers::default();
    if holds_majority(&transfers.confirmed) {
        matched_transfers.add_headers(&matched, input);
    }
    (!holds_majority(&matched_transfers.confirmed)).then_some(candidate)
}

fn with_large_lengths(region: Region) -> Region {
    region.with_range(
        RangeField::Length,
        ValueRange::new(LARGE_LENGTH.into(), u16::MAX.into()),
    )
}

fn carries_bulk_data(header: &PacketHeader) -> bool {
    header.length >= LARGE_LENGTH
        && header.fragment() == Fragment::None
        && header.get_tcp_flags().is_none_or(|flags| {
            flags & !(PSH | ECE | CWR) == ACK && (header.tcp_window != 0 || header.ttl == 0)
        })
        && find_evidence(header).is_none()
}

/// Returns whether `header` is a TCP acknowledgement with an open window and no room for data.
#[inline]
pub(super) fn is_bare_ack(header: &PacketHeader) -> bool {
    header.get_tcp_flags() == Some(ACK) && header.length <= MAX_ACK_LENGTH && header.tcp_window != 0
}

/// Returns the acknowledgements of a few downloads from an established service.
fn find_downloads<'a>(headers: &[&'a PacketHeader], input: &MiningInput) -> Vec<&'a PacketHeader> {
    let mut downloads = Vec::new();
    let get_service =
        |header: &&PacketHeader| (get_class(header), header.dst_addr, header.dst_port);
    let mut headers = select_headers(headers, is_bare_ack);
    headers.sort_by_key(get_service);
    for acknowledgements in headers.chunk_by(|left, right| get_service(left) == get_service(right))
    {
        let group = &remove_single_header_sources(acknowledgements);
        if count_distinct(group, |header| header.src_addr)
            > (2 * MAX_STREAM_COUNT).min(group.len() * 4 / 5)
        {
            continue;
        }
        let shape = Region::from_headers(group).with_pattern(MaskField::Source, BitPattern::ANY);
        let shape = [RangeField::SrcPort, RangeField::Window]
            .into_iter()
            .fold(shape, |shape, field| {
                shape.with_range(field, field.get_full_range())
            });
        let samples = select_samples(&input.baseline.samples, |header| {
            shape.contains_shape(header)
        });
        let get_stack = |header: &PacketHeader| (header.length, header.ttl >> 5);
        let established = input.baseline.select_established(&samples);
        let stacks: BTreeSet<_> = established
            .iter()
            .map(|sample| get_stack(sample.header))
            .collect();
        let service = shape.build_service();
        if group
            .iter()
            .all(|header| stacks.contains(&get_stack(header)))
            && (count_connections(group) <= MAX_STREAM_COUNT
                || count_distinct(group, |header| header.tcp_window) > 1)
            && input
                .baseline
                .count_local(|header| service.contains(header))
                > 0.0
        {
            downloads.extend(acknowledgements);
        }
    }
    downloads
}

/// Returns `headers` without the sources that occur once, if those are a small minority.
fn remove_single_header_sources<'a>(headers: &[&'a PacketHeader]) -> Vec<&'a PacketHeader> {
    let mut sorted = headers.to_vec();
    sorted.sort_unstable_by_key(|header| header.src_addr);
    let runs = sorted.chunk_by(|left, right| left.src_addr == right.src_addr);
    let repeated: Vec<_> = runs
        .filter(|run| run.len() > 1)
        .flatten()
        .copied()
        .collect();
    if repeated.len() * 4 >= headers.len() * 3 {
        repeated
    } else {
        sorted
    }
}

/// Returns whether `headers` have few sources, and their addresses or ports repeat.
fn has_few_connections(headers: &[&PacketHeader]) -> bool {
    let source_count = count_distinct(headers, |header| header.src_addr);
    let port_count = count_distinct(headers, |header| header.src_port);
    // The stacks of many hosts do not all have one window.
    let has_one_window = count_distinct(headers, |header| header.tcp_window) == 1;
    let max_source_count = if has_one_window {
        MAX_STREAM_COUNT
    } else {
        MAX_CLIENT_COUNT
    };
    source_count <= MAX_CLIENT_COUNT
        && (source_count <= max_source_count.min(headers.len() * 9 / 10)
            || count_connections(headers) * 10 <= headers.len() * 9
            || port_count <= MAX_STREAM_COUNT.min(headers.len() / 2))
}

/// Returns whether `headers` fill the path's MTU with data that varies between their sources.
fn has_full_segments(headers: &[&PacketHeader]) -> bool {
    let hull = Region::from_headers(headers);
    let (lengths, payloads) = (
        hull.get_range(RangeField::Length),
        hull.get_range(RangeField::Payload),
    );
    let repeats_payload = headers[0].protocol == protocol::TCP
        && payloads.is_exact()
        && payloads.min != 0
        && count_distinct(headers, |header| header.src_addr) > 2;
    (lengths.is_exact() || lengths.max >= MIN_PATH_MTU) && !repeats_payload
}

/// Returns whether `headers` are TCP, or of a service that normally has large packets, or `None`
/// if `baseline` has too few samples of it.
fn is_bulk_service(headers: &[&PacketHeader], baseline: &BaselineView) -> Option<bool> {
    if headers[0].protocol == protocol::TCP {
        return Some(true);
    }
    // Many sources with a new port in every packet are not a few connections.
    if count_connections(headers) * 10 > headers.len() * 9
        && count_distinct(headers, |header| header.src_addr) > 4
    {
        return Some(false);
    }
    let hull = Region::from_headers(headers);
    // One connection has two constant ports, of which either may be the service's.
    let [first, second] = RangeField::PORTS;
    let services = [(first, second), (second, first)]
        .into_iter()
        .filter(|(service_field, _)| hull.get_range(*service_field).is_exact())
        .map(|(_, field)| {
            hull.build_service()
                .with_range(field, field.get_full_range())
        });
    // Counterexamples come from the regions of earlier candidates, and would distort the share.
    let count_established =
        |region: &Region| baseline.count_local(|header| region.contains_shape(header));
    let mut verdict = Some(false);
    for service in services {
        let sample_count = count_established(&service);
        if count_established(&with_large_lengths(service)) * 10.0 > sample_count {
            return Some(true);
        }
        if sample_count < MIN_SERVICE_SAMPLE_COUNT
            && service.get_range(RangeField::DstPort).is_exact()
        {
            verdict = None;
        }
    }
    verdict
}

/// Counts TCP and UDP connections by port, and tunnels by the start of their header.
fn count_connections(headers: &[&PacketHeader]) -> usize {
    count_distinct(headers, |header| match header.protocol {
        protocol::TCP | protocol::UDP => (header.src_addr, header.src_port.into()),
        _ => (header.src_addr, header.payload_prefix),
    })
}

/// Returns whether `headers` bear the addresses of several established clients of their destination,
/// and differ from those clients' packets in a way that new connections do not.
fn imitates_clients(headers: &[&PacketHeader], input: &MiningInput) -> bool {
    let mut sources: Vec<_> = headers.iter().map(|header| header.src_addr).collect();
    sources.sort_unstable();
    let is_from_clients = |header: &PacketHeader| {
        header.dst_addr == headers[0].dst_addr
            && get_class(header) == get_class(headers[0])
            && header.length >= LARGE_LENGTH
            && sources.binary_search(&header.src_addr).is_ok()
    };
    let samples = input
        .baseline
        .select_established(&select_samples(&input.baseline.samples, is_from_clients));
    let known: Vec<_> = samples.iter().map(|sample| sample.header).collect();
    if count_distinct(&known, |header| header.src_addr) < MIN_IMITATED_CLIENT_COUNT {
        return false;
    }
    // `headers` were selected for being unusual, so they may be one connection among many.
    let shared = input.site_traffic.iter().map(|weighted| weighted.header);
    let current: Vec<_> = shared.filter(|header| is_from_clients(header)).collect();
    let (hull, known_hull) = (Region::from_headers(headers), Region::from_headers(&known));
    let has_new_values = |field: RangeField| {
        let (range, known_range) = (hull.get_range(field), known_hull.get_range(field));
        let count = current
            .iter()
            .filter(|header| range.contains(field.get_value(header)))
            .count();
        (range.max < known_range.min || range.min > known_range.max) && count * 2 > current.len()
    };
    // Each new connection has an ephemeral port of its own.
    let has_one_new_port = |field: RangeField| {
        let mut ports: Vec<_> = current
            .iter()
            .map(|header| field.get_value(header))
            .filter(|port| known.iter().all(|header| field.get_value(header) != *port))
            .map(|port| port.max(FIRST_EPHEMERAL_PORT - 1))
            .collect();
        ports.sort_unstable();
        ports
            .chunk_by(PartialEq::eq)
            .any(|run| run.len() * 10 >= ports.len() * 9 && run.len() * 3 > current.len() * 2)
    };
    [RangeField::Ttl, RangeField::Window]
        .into_iter()
        .any(has_new_values)
        || RangeField::PORTS.into_iter().any(has_one_new_port)
}
