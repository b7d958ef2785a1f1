//! The alert for tunnels whose source is not in the policy's `tunnel_sources`.

use std::net::IpAddr;

use flooddrop_core::{Family, PacketHeader, Prefix, Sample, protocol};

use crate::alerts::{AlertCode, AlertSet};

/// Raises the alert if one of `samples` is a tunnel packet that no rule matches. One from
/// `tunnel_sources` has no IP packet inside, as for ARP.
pub(super) fn check_samples(alerts: &AlertSet, samples: &[Sample], tunnel_sources: &[Prefix]) {
    let is_unopened = |Sample { rule, header, .. }: &&Sample| {
        rule.is_none() && is_tunnel(header) && !header.is_from_any(tunnel_sources)
    };
    if let Some(Sample { header, .. }) = samples.iter().find(is_unopened) {
        raise_alert(alerts, header.source(), header.destination());
    }
}

pub(super) fn raise_alert(alerts: &AlertSet, source: IpAddr, destination: IpAddr) {
    let message = format!(
        "traffic to {destination} arrives in a tunnel from {source}, so a flood in it is not detected; if that is your load balancer, add it to the policy's tunnel_sources"
    );
    alerts.raise_temporary_alert(AlertCode::UnopenedTunnel, message);
}

/// Returns whether the first 4 payload bytes show a tunnel. Random UDP payloads do so with a
/// probability of 1e-7. IPv6 directly inside UDP has too few fixed bits to be recognized.
fn is_tunnel(header: &PacketHeader) -> bool {
    let outer_bytes = match header.family() {
        Family::V4 => 28,
        Family::V6 => 48,
    };
    match (header.protocol, header.payload_prefix.to_be_bytes()) {
        (4, [0x45..=0x4f, ..])
        | (41, [0x60..=0x6f, ..])
        | (protocol::UDP, [..0x20, 4 | 41, 0, 0]) => !is_dns(header),
        (protocol::UDP, [0x45, _, length @ ..]) => {
            header.length.checked_sub(outer_bytes) == Some(u16::from_be_bytes(length))
                && !is_dns(header)
        }
        _ => header.is_gre_or_vxlan() && !is_dns(header),
    }
}

/// A DNS message starts with a random ID and flags that are often zero, as a GUE header may.
fn is_dns(header: &PacketHeader) -> bool {
    [header.src_port, header.dst_port].contains(&53)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tunnels_are_recognized_by_their_first_word() {
        for (protocol, dst_port, payload_prefix, expected) in [
            (4, 0, 0x4500_006c, true),
            (41, 0, 0x6000_0000, true),
            (4, 0, 0x1234_5678, false),
            (protocol::UDP, 6080, 0x4500_0064, true),
            (protocol::UDP, 6080, 0x4500_0065, false),
            (protocol::UDP, 19523, 0x0204_0000, true),
            (protocol::UDP, 53, 0x0204_0000, false),
            (protocol::UDP, 4789, 0x0800_0000, true),
            (protocol::UDP, 53, 0x0800_0000, false),
            (protocol::GRE, 0, 0x2000_0800, true),
            (protocol::GRE, 0, 0x3001_880b, false),
            (protocol::TCP, 443, 0x4500_0064, false),
        ] {
            let header = PacketHeader {
                dst_port,
                payload_prefix,
                length: 128,
                ..PacketHeader::new([192, 0, 2, 1].into(), protocol)
            };
            assert_eq!(is_tunnel(&header), expected, "{header:?}");
        }
    }
}
