//! What the protocols themselves say about traffic, without a baseline.

use flooddrop_core::tcp_flags::{ACK, CWR, ECE, FIN, RST, SYN};
use flooddrop_core::{Family, PacketHeader, Prefix, protocol};

use super::partition::{Partition, list_partitions};
use super::sources::has_dominant_source;
use super::{HeaderPredicate, MiningInput, WeightedHeader, count_distinct, select_headers};
use crate::region::{Dimension, RangeField, Region};
use crate::thresholds::get_host_prefix;

/// UDP services that answer a small request with a large reply, other than DNS and NTP.
const REFLECTION_PORTS: [u16; 24] = [
    17, 19, 69, 111, 137, 161, 177, 389, 427, 520, 623, 1434, 1900, 3283, 3702, 5093, 5351, 5353,
    5683, 10001, 10074, 11211, 32414, 37810,
];
pub(super) const DNS_PORT: u16 = 53;
/// The UDP and DNS headers, the shortest question and the shortest record.
const MIN_DNS_ANSWER_LENGTH: u16 = 8 + 12 + 5 + 11;
const MAX_DNS_REPLY_LENGTH: u16 = 500;
pub(super) const NTP_PORT: u16 = 123;
const MIN_HEADER_COUNT: usize = 16;
/// The fields that are equal in all packets of a connection, and by which a flood can be located.
const CONNECTION_DIMENSIONS: [Dimension; 3] = [
    Dimension::DESTINATION,
    Dimension::Range(RangeField::DstPort),
    Dimension::Range(RangeField::SrcPort),
];

/// A kind of packet that is suspicious in quantity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EvidenceKind {
    /// TCP flags that no stack sends, or a SYN with no options or no window.
    InvalidTcp,
    /// A SYN, SYN-ACK or RST. Connections consist mostly of other packets.
    Handshake,
    /// A large reply from a service that is used for amplification.
    Reflection,
    /// A DNS reply at or beyond the classic size limit of 512 B, or too short to hold a record.
    /// Most replies to a resolver are between the two.
    AbnormalDnsReply,
}

impl EvidenceKind {
    const ALL: [Self; 4] = [
        Self::InvalidTcp,
        Self::Handshake,
        Self::Reflection,
        Self::AbnormalDnsReply,
    ];

    /// Returns whether packets of this kind are an abnormal share of the `traffic` in scope, or
    /// `None` if it has too few samples to tell.
    fn is_abnormal_share<'a>(
        self,
        traffic: impl Iterator<Item = WeightedHeader<'a>>,
        is_in_scope: HeaderPredicate,
    ) -> Option<bool> {
        let (is_comparable, min_percent): (fn(&PacketHeader) -> bool, u128) = match self {
            Self::InvalidTcp | Self::Reflection => return Some(true),
            Self::Handshake => (|header| header.protocol == protocol::TCP, 40),
            Self::AbnormalDnsReply => (
                |header| header.protocol == protocol::UDP && header.src_port == DNS_PORT,
                55,
            ),
        };
        let (mut sample_count, mut total_weight, mut evident_weight) = (0, 0, 0);
        for WeightedHeader { header, weight } in traffic {
            if is_comparable(header) && is_in_scope(header) {
                sample_count += 1;
                total_weight += u128::from(weight);
                evident_weight += if find_evidence(header) == Some(self) {
                    u128::from(weight)
                } else {
                    0
                };
            }
        }
        (sample_count >= MIN_HEADER_COUNT)
            .then_some(evident_weight * 100 >= total_weight * min_percent)
    }
}

/// Returns what is suspicious about `header`.
#[inline]
pub(crate) fn find_evidence(header: &PacketHeader) -> Option<EvidenceKind> {
    let ip_header_length = if header.family() == Family::V4 {
        20
    } else {
        40
    };
    let transport_length = header.length.saturating_sub(ip_header_length);
    if let Some(flags) = header.get_tcp_flags().map(|flags| flags & !(ECE | CWR)) {
        let is_invalid = (flags & (SYN | FIN | RST)).count_ones() > 1
            || flags & ACK == 0 && flags != SYN && flags != RST
            || flags == SYN
                && (transport_length <= 20 || header.tcp_window == 0 && header.ttl != 0);
        return if is_invalid {
            Some(EvidenceKind::InvalidTcp)
        } else {
            (flags & (SYN | RST) != 0).then_some(EvidenceKind::Handshake)
        };
    }
    if header.protocol != protocol::UDP || !header.has_transport() {
        return None;
    }
    match header.src_port {
        DNS_PORT => (header.length > MAX_DNS_REPLY_LENGTH
            || transport_length < MIN_DNS_ANSWER_LENGTH)
            .then_some(EvidenceKind::AbnormalDnsReply),
        NTP_PORT => (transport_length > 128).then_some(EvidenceKind::Reflection),
        port => REFLECTION_PORTS
            .contains(&port)
            .then_some(EvidenceKind::Reflection),
    }
}

/// Returns whether `headers`, whose hull is `hull`, all go from one amplifying service to one address.
pub(super) fn is_one_reflection(hull: &Region, headers: &[&PacketHeader]) -> bool {
    hull.get_range(RangeField::SrcPort).is_exact()
        && hull.get_destination() == get_host_prefix(headers[0])
        && headers
            .iter()
            .all(|header| find_evidence(header) == Some(EvidenceKind::Reflection))
}

/// Headers of one kind that are an abnormal share of the traffic to one address or prefix.
#[derive(Debug)]
pub(super) struct EvidentFlood<'a> {
    pub(super) kind: EvidenceKind,
    pub(super) victim: Prefix,
    pub(super) headers: Vec<&'a PacketHeader>,
}

impl EvidentFlood<'_> {
    pub(super) fn contains(&self, header: &PacketHeader) -> bool {
        self.is_victim(header) && find_evidence(header) == Some(self.kind)
    }

    pub(super) fn is_victim(&self, header: &PacketHeader) -> bool {
        self.victim.contains(header.family(), header.dst_addr)
    }
}

/// Returns the headers to each address that has at least `min_count`, and those to the other
/// addresses of each family. Groups that are too small to test are left out.
pub(super) fn group_by_victim<'a>(
    headers: &[&'a PacketHeader],
    min_count: usize,
) -> (Vec<Vec<&'a PacketHeader>>, Vec<Vec<&'a PacketHeader>>) {
    let mut sorted = headers.to_vec();
    sorted.sort_by_key(|header| get_host_prefix(header));
    let (mut addresses, mut prefixes) = (Vec::new(), vec![Vec::new(), Vec::new()]);
    for run in sorted.chunk_by(|left, right| get_host_prefix(left) == get_host_prefix(right)) {
        if run.len() >= min_count.max(MIN_HEADER_COUNT) {
            addresses.push(run.to_vec());
        } else {
            prefixes[usize::from(run[0].family() == Family::V6)].extend(run);
        }
    }
    prefixes.retain(|group| group.len() >= MIN_HEADER_COUNT);
    (addresses, prefixes)
}

/// Returns whether `kind` is an abnormal share of the traffic that `is_in_scope` selects.
fn has_abnormal_share(
    kind: EvidenceKind,
    is_in_scope: HeaderPredicate,
    input: &MiningInput,
) -> bool {
    let test_traffic =
        |traffic: &[WeightedHeader]| kind.is_abnormal_share(traffic.iter().copied(), is_in_scope);
    let history = input.baseline.samples.iter().map(|sample| WeightedHeader {
        header: sample.header,
        weight: 1,
    });
    // The shared headers favor anomalies, so the miner's own samples must agree.
    test_traffic(&input.site_traffic) != Some(false)
        && test_traffic(&input.local_traffic)
            .or_else(|| kind.is_abnormal_share(history, is_in_scope))
            != Some(false)
}

/// Returns a cluster of `handshakes` whose addresses or ports receive few other packets, although
/// the traffic that `is_victim` selects has a normal share of handshakes.
fn find_handshake_cluster<'a>(
    handshakes: &[&'a PacketHeader],
    is_victim: HeaderPredicate,
    input: &MiningInput,
) -> Option<Vec<&'a PacketHeader>> {
    let is_near_threshold = |is_in_scope: HeaderPredicate| {
        (input.is_near_threshold)(&|header| {
            find_evidence(header) == Some(EvidenceKind::Handshake) && is_in_scope(header)
        })
    };
    if !is_near_threshold(is_victim) {
        return None;
    }
    let is_flood = |Partition {
                        dimension,
                        cluster,
                        gain_bits,
                        ..
                    }: &Partition| {
        let hull = Region::from_headers(cluster);
        let is_in_scope =
            |header: &PacketHeader| hull.contains_value(*dimension, header) && is_victim(header);
        CONNECTION_DIMENSIONS.contains(dimension)
            && *gain_bits > cluster.len() as f64
            && is_near_threshold(&is_in_scope)
            && has_abnormal_share(EvidenceKind::Handshake, &is_in_scope, input)
    };
    let partitions = list_partitions(handshakes, MIN_HEADER_COUNT);
    Some(partitions.into_iter().find(is_flood)?.cluster)
}

/// Returns whether the large DNS `replies` have more sources than a resolver's own would.
fn has_many_reflectors(replies: &[&PacketHeader]) -> bool {
    let large = select_headers(replies, |header| header.length > MAX_DNS_REPLY_LENGTH);
    count_distinct(&large, |header| header.src_addr) >= super::MIN_SOURCE_COUNT
        && !has_dominant_source(&large)
}

/// Returns the floods with protocol evidence among `headers`.
pub(super) fn find_evident_floods<'a>(
    headers: &[&'a PacketHeader],
    input: &MiningInput,
) -> Vec<EvidentFlood<'a>> {
    let mut floods = Vec::new();
    for kind in EvidenceKind::ALL {
        let evident = select_headers(headers, |header| find_evidence(header) == Some(kind));
        let (addresses, prefixes) = group_by_victim(&evident, MIN_HEADER_COUNT);
        let busy_addresses: Vec<_> = addresses
            .iter()
            .map(|group| get_host_prefix(group[0]))
            .collect();
        for headers in prefixes.into_iter().chain(addresses) {
            let victim = Region::from_headers(&headers).get_destination();
            // A flood at one address is no evidence against the addresses around it.
            let is_victim = |header: &PacketHeader| {
                let address = get_host_prefix(header);
                address == victim
                    || victim.covers(&address) && busy_addresses.binary_search(&address).is_err()
            };
            let has_enough_sources =
                kind != EvidenceKind::AbnormalDnsReply || has_many_reflectors(&headers);
            let headers = if has_enough_sources && has_abnormal_share(kind, &is_victim, input) {
                Some(headers)
            } else if kind == EvidenceKind::Handshake {
                find_handshake_cluster(&headers, &is_victim, input)
            } else {
                None
            };
            floods.extend(headers.map(|headers| EvidentFlood {
                kind,
                victim: Region::from_headers(&headers).get_destination(),
                headers,
            }));
        }
    }
    floods
}
