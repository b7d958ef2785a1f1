//! Finds start-up floods whose packets are valid, and implausible only in quantity.
//!
//! Unlike a flood with [`super::protocol_evidence`], each must be near the threshold by itself.

use std::collections::BTreeMap;

use flooddrop_core::protocol::{ESP, ICMP, ICMPV6, TCP, UDP};
use flooddrop_core::{Fragment, PacketHeader, Prefix};

use super::bulk_transfer::is_bare_ack;
use super::onset::select_before_onset;
use super::protocol_evidence::{find_evidence, group_by_victim};
use super::{MiningInput, count_distinct, select_headers};
use crate::region::{RangeField, Region};

/// UDP services so common that their headers would displace those of a flood.
const COMMON_UDP_PORTS: [u16; 3] = [53, 123, 443];
/// A port that occurs this often in one pass belongs to a service.
const MIN_SERVICE_HEADER_COUNT: usize = 4;
/// The IP lengths of the default echo requests of Windows and Unix, in IPv4 and IPv6.
const DEFAULT_ECHO_LENGTHS: [u16; 4] = [60, 84, 80, 104];
const MAX_PROBE_LENGTH: u16 = 200;
/// The highest initial TTL of common client stacks.
const MAX_CLIENT_TTL: u8 = 128;

/// A kind of packet that legitimate traffic has too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WeakEvidence {
    /// An ICMP echo request that has no default length.
    Echo,
    /// A fragment other than the first.
    LaterFragment,
    /// UDP to and from uncommon ports.
    UncommonPorts,
    /// A protocol without ports. ESP is left out, since a VPN may have very many clients.
    Tunnel,
    /// An ACK without data whose TTL no common client stack sends.
    BareAck,
}

/// Returns the kind of `header`, unless it has stronger evidence.
#[inline]
pub(super) fn find_weak_evidence(header: &PacketHeader) -> Option<WeakEvidence> {
    let ports = [header.src_port, header.dst_port];
    // An ICMP header has its type in `src_port`.
    match (header.protocol, header.src_port) {
        _ if header.fragment() == Fragment::Later => Some(WeakEvidence::LaterFragment),
        (ICMP, 8) | (ICMPV6, 128) => {
            (!DEFAULT_ECHO_LENGTHS.contains(&header.length)).then_some(WeakEvidence::Echo)
        }
        (ICMP | ICMPV6 | ESP, _) => None,
        (UDP, _) => (find_evidence(header).is_none()
            && !ports.iter().any(|port| COMMON_UDP_PORTS.contains(port)))
        .then_some(WeakEvidence::UncommonPorts),
        (TCP, _) => {
            (is_bare_ack(header) && header.ttl > MAX_CLIENT_TTL).then_some(WeakEvidence::BareAck)
        }
        _ => Some(WeakEvidence::Tunnel),
    }
}

/// The packets of one kind to one address or prefix, other than those of its services.
pub(super) struct WeakFlood {
    kind: WeakEvidence,
    victim: Prefix,
    service_ports: Vec<(RangeField, u32)>,
}

impl WeakFlood {
    /// `headers` are sorted by destination.
    fn new(kind: WeakEvidence, headers: &[&PacketHeader]) -> Self {
        // A few legitimate packets to other addresses must not widen the victim.
        let outlier_count = headers.len() / 32;
        let mut flood = Self {
            kind,
            victim: Region::from_headers(&headers[outlier_count..headers.len() - outlier_count])
                .get_destination(),
            service_ports: Vec::new(),
        };
        if kind == WeakEvidence::UncommonPorts {
            for field in RangeField::PORTS {
                let mut ports: Vec<_> = headers
                    .iter()
                    .map(|header| field.get_value(header))
                    .collect();
                ports.sort_unstable();
                let runs = ports.chunk_by(PartialEq::eq);
                let services = runs.filter(|run| run.len() >= MIN_SERVICE_HEADER_COUNT);
                flood
                    .service_ports
                    .extend(services.map(|run| (field, run[0])));
            }
        }
        flood
    }

    fn is_victim(&self, header: &PacketHeader) -> bool {
        self.victim.contains(header.family(), header.dst_addr)
    }

    pub(super) fn contains(&self, header: &PacketHeader) -> bool {
        self.is_victim(header)
            && find_weak_evidence(header) == Some(self.kind)
            && !self
                .service_ports
                .iter()
                .any(|(field, port)| field.get_value(header) == *port)
    }

    /// Returns whether no use of the protocol explains the flood's part of the `shared` headers.
    fn is_implausible(&self, shared: &[&PacketHeader], input: &MiningInput) -> bool {
        let headers = select_headers(shared, |header| self.contains(header));
        let get_percent = |headers_to_count: &[&PacketHeader],
                           predicate: &dyn Fn(&PacketHeader) -> bool| {
            let is_counted = |header: &&&PacketHeader| self.is_victim(header) && predicate(header);
            headers_to_count.iter().filter(is_counted).count() * 100 / headers.len().max(1)
        };
        // A NAT pool, a tunnel concentrator or a fleet of devices receives the last three kinds
        // steadily, so those must also have begun after the site's other traffic.
        let has_onset = || {
            !select_before_onset(&input.site_traffic, &|header| self.contains(header)).is_empty()
        };
        match self.kind {
            WeakEvidence::Echo => {
                get_percent(&headers, &|header| header.length > MAX_PROBE_LENGTH) > 50
            }
            // The largest datagram has 44 later fragments.
            WeakEvidence::LaterFragment => {
                get_percent(shared, &|header| header.fragment() == Fragment::First) < 2
            }
            WeakEvidence::UncommonPorts => {
                (0..4).all(|quarter| {
                    get_percent(&headers, &|header| header.dst_port >> 14 == quarter) >= 15
                }) && has_onset()
            }
            WeakEvidence::Tunnel => {
                count_distinct(&headers, |header| header.src_addr) * 100 >= headers.len() * 99
                    && has_onset()
            }
            WeakEvidence::BareAck => {
                let is_other_packet = |header: &PacketHeader| {
                    header.protocol == TCP && header.ttl > MAX_CLIENT_TTL && !is_bare_ack(header)
                };
                let local: Vec<_> = input
                    .local_traffic
                    .iter()
                    .map(|weighted| weighted.header)
                    .collect();
                let [other_count, ack_count] = [
                    select_headers(&local, |header| {
                        self.is_victim(header) && is_other_packet(header)
                    })
                    .len(),
                    select_headers(&local, |header| self.contains(header)).len(),
                ];
                other_count * 20 < ack_count && has_onset()
            }
        }
    }
}

/// Returns the floods with weak evidence among the `shared` headers.
pub(super) fn find_weak_floods(shared: &[&PacketHeader], input: &MiningInput) -> Vec<WeakFlood> {
    let mut headers_by_kind = BTreeMap::<_, Vec<_>>::new();
    for &header in shared {
        if let Some(kind) = find_weak_evidence(header) {
            headers_by_kind.entry(kind).or_default().push(header);
        }
    }
    let mut floods = Vec::new();
    for (kind, headers) in headers_by_kind {
        let find_flood = |headers: &Vec<&PacketHeader>| {
            Some(WeakFlood::new(kind, headers)).filter(|flood| {
                (input.is_near_threshold)(&|header| flood.contains(header))
                    && flood.is_implausible(shared, input)
            })
        };
        let (addresses, prefixes) = group_by_victim(&headers, headers.len() / 8);
        floods.extend(addresses.iter().filter_map(find_flood));
        // A prefix around a flooded address would owe its load to that address.
        for flood in prefixes.iter().filter_map(find_flood) {
            if !floods
                .iter()
                .any(|other: &WeakFlood| other.kind == kind && flood.victim.covers(&other.victim))
            {
                floods.push(flood);
            }
        }
    }
    floods
}
