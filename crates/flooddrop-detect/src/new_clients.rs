//! Rules that refuse every new client of a UDP service.
//!
//! A service's sampled history may hold only long sessions. A rule that spares those then shows no
//! collateral, although it matches the first packet of every client that connects.

use flooddrop_core::{Connection, Evidence, EvidenceFactor, Field, Match, ValueRange, protocol};

use crate::protocols::{DNS_PORT, HTTPS_PORT};
use crate::volume::PPM;

/// The factor, of no points, that marks the evidence of such a rule.
const FACTOR_NAME: &str = "refuses_new_clients";

/// Returns whether the rule with `evidence` refuses every new client of a UDP service.
pub fn refuses_new_clients(evidence: &Evidence) -> bool {
    evidence
        .factors
        .iter()
        .any(|factor| factor.name == FACTOR_NAME)
}

/// Marks `evidence` if `matcher` matches any packet without a session at the listening UDP port of
/// its examples. The victim's baseline has `victim_sample_count` samples.
pub(crate) fn mark_refusal(matcher: &Match, evidence: &mut Evidence, victim_sample_count: u64) {
    let is_at_service = evidence.example_headers.iter().any(|header| {
        let has_known_opening =
            matcher.spares_opening && [DNS_PORT, HTTPS_PORT].contains(&header.dst_port);
        let mut new_clients = Match::default();
        new_clients.set_address_ranges([matcher.get_address_ranges()[0], None]);
        for (field, value) in [
            (Field::Protocol, protocol::UDP.into()),
            (Field::DstPort, header.dst_port.into()),
            (Field::Fragment, 0),
        ] {
            new_clients.set_range(field, Some(ValueRange::exact(value)));
        }
        (new_clients.connection, new_clients.spares_opening) = (Some(Connection::New.into()), true);
        header.connection() == Connection::New && !has_known_opening && matcher.covers(&new_clients)
    });
    if is_at_service {
        let name = FACTOR_NAME.into();
        evidence
            .factors
            .insert(0, EvidenceFactor { name, points: 0 });
        // New clients that have no sample are estimated as one, by the rule of succession.
        let sample_ppm = u32::try_from(PPM / (victim_sample_count + 2)).unwrap_or(u32::MAX);
        evidence.estimated_collateral_ppm = evidence.estimated_collateral_ppm.max(sample_ppm);
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::PacketHeader;

    use super::*;

    #[test]
    fn only_a_rule_that_spares_no_opening_packet_is_marked() {
        for (port, state, condition, expected) in [
            (27_015, Connection::New, "spare=opening", true),
            (53, Connection::New, "", true),
            (53, Connection::New, "spare=opening", false),
            (27_015, Connection::New, "length=92", false),
            (27_015, Connection::New, "src_addr=192.0.2.0/24", false),
            (27_015, Connection::Closed, "", false),
        ] {
            let mut header = PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP);
            header.dst_port = port;
            header.set_connection(state);
            let service = format!("dst_addr=198.18.0.1 protocol=udp dst_port={port}");
            let matcher = format!("{service} connection=new+closed {condition}")
                .parse()
                .unwrap();
            let mut evidence = Evidence {
                example_headers: vec![header],
                ..Evidence::default()
            };
            mark_refusal(&matcher, &mut evidence, 998);
            assert_eq!(refuses_new_clients(&evidence), expected, "{matcher}");
            assert_eq!(
                evidence.estimated_collateral_ppm,
                1000 * u32::from(expected)
            );
        }
    }
}
