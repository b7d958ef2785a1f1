//! What the protocols themselves say about traffic, without a baseline.

use flooddrop_core::tcp_flags::{ACK, CWR, ECE, FIN, RST, SYN};
use flooddrop_core::{Family, Fragment, PacketHeader, Prefix, protocol};

use super::sources::has_dominant_source;
use super::{MiningInput, WeightedHeader, count_distinct};
use crate::region::{RangeField, Region};
use crate::thresholds::get_host_prefix;

/// UDP services that answer a small request with a large reply, other than DNS and NTP.
const REFLECTION_PORTS: [u16; 24] = [
    17, 19, 69, 111, 137, 161, 177, 389, 427, 520, 623, 1434, 1900, 3283, 3702, 5093, 5351, 5353,
    5683, 10001, 10074, 11211, 32414, 37810,
];
const DNS_PORT: u16 = 53;
const NTP_PORT: u16 = 123;
const MIN_HEADER_COUNT: usize = 16;

/// A kind of packet that is suspicious in quantity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EvidenceKind {
    /// TCP flags that no stack sends, or a SYN with no options or no window.
    InvalidTcp,
    /// A SYN, SYN-ACK or RST. Connections consist mostly of other packets.
    Handshake,
    /// A large reply from a service that is used for amplification.
    Reflection,
    /// A DNS reply at or beyond the classic size limit of 512 B. Most replies to a resolver are smaller.
    LargeDnsReply,
}

impl EvidenceKind {
    const ALL: [Self; 4] = [
        Self::InvalidTcp,
        Self::Handshake,
        Self::Reflection,
        Self::LargeDnsReply,
    ];

    /// Returns whether packets of this kind are an abnormal share of `traffic` to the victim, or
    /// `None` if it has too few samples to tell.
    fn is_abnormal_share<'a>(
        self,
        traffic: impl Iterator<Item = WeightedHeader<'a>>,
        is_victim: impl Fn(&Prefix) -> bool,
    ) -> Option<bool> {
        let (is_comparable, min_percent): (fn(&PacketHeader) -> bool, u128) = match self {
            Self::InvalidTcp | Self::Reflection => return Some(true),
            Self::Handshake => (|header| header.protocol == protocol::TCP, 40),
            Self::LargeDnsReply => (
                |header| header.protocol == protocol::UDP && header.src_port == DNS_PORT,
                55,
            ),
        };
        let (mut sample_count, mut total_weight, mut evident_weight) = (0, 0, 0);
        for WeightedHeader { header, weight } in traffic {
            if is_victim(&get_host_prefix(header)) && is_comparable(header) {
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
        DNS_PORT => (header.length > 500).then_some(EvidenceKind::LargeDnsReply),
        NTP_PORT => (transport_length > 128).then_some(EvidenceKind::Reflection),
        port => REFLECTION_PORTS
            .contains(&port)
            .then_some(EvidenceKind::Reflection),
    }
}

/// Returns whether `header` may be the rest of a large reply, of which only the start has a port.
#[inline]
pub(crate) fn is_later_udp_fragment(header: &PacketHeader) -> bool {
    header.fragment() == Fragment::Later && header.protocol == protocol::UDP
}

/// Returns whether mining without a baseline has a use for `header`.
#[inline]
pub(crate) fn may_have_evidence(header: &PacketHeader) -> bool {
    find_evidence(header).is_some()
        || is_later_udp_fragment(header)
        || header.protocol == protocol::UDP && header.src_port == DNS_PORT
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

/// Returns the floods with protocol evidence among `headers`.
pub(super) fn find_evident_floods<'a>(
    headers: &[&'a PacketHeader],
    input: &MiningInput,
) -> Vec<EvidentFlood<'a>> {
    let mut floods = Vec::new();
    for kind in EvidenceKind::ALL {
        let mut evident =
            super::select_headers(headers, |header| find_evidence(header) == Some(kind));
        evident.sort_by_key(|header| get_host_prefix(header));
        // Each busy address is a group, and the other addresses of each family are one.
        let mut groups = vec![Vec::new(), Vec::new()];
        for run in evident.chunk_by(|left, right| get_host_prefix(left) == get_host_prefix(right)) {
            if run.len() >= MIN_HEADER_COUNT {
                groups.push(run.to_vec());
            } else {
                groups[usize::from(run[0].family() == Family::V6)].extend(run);
            }
        }
        let busy_addresses: Vec<_> = groups[2..]
            .iter()
            .map(|group| get_host_prefix(group[0]))
            .collect();
        for headers in groups
            .into_iter()
            .filter(|group| group.len() >= MIN_HEADER_COUNT)
        {
            let victim = Region::from_headers(&headers).get_destination();
            // A flood at one address is no evidence against the addresses around it.
            let is_victim = |address: &Prefix| {
                *address == victim || victim.covers(address) && !busy_addresses.contains(address)
            };
            // A resolver may get large replies from a few servers. Reflection uses many.
            let has_enough_sources = kind != EvidenceKind::LargeDnsReply
                || count_distinct(&headers, |header| header.src_addr) >= super::MIN_SOURCE_COUNT
                    && !has_dominant_source(&headers);
            let [site_verdict, local_verdict] = [&input.site_traffic, &input.local_traffic]
                .map(|traffic| kind.is_abnormal_share(traffic.iter().copied(), is_victim));
            // The shared headers favor anomalies, so the miner's own samples must agree.
            let history = input.baseline.samples.iter().map(|sample| WeightedHeader {
                header: sample.header,
                weight: 1,
            });
            if has_enough_sources
                && site_verdict != Some(false)
                && local_verdict.or_else(|| kind.is_abnormal_share(history, is_victim))
                    != Some(false)
            {
                floods.push(EvidentFlood {
                    kind,
                    victim,
                    headers,
                });
            }
        }
    }
    floods
}
