//! Proposals as large as a detector's, and the victims that every site reports at once.

use flooddrop_core::{Evidence, EvidenceFactor, Family, Field, Match, PacketHeader, Prefix};
use flooddrop_log::{Operation, Proposal};

/// Returns the prefix of the common victims, which no other write uses.
pub(super) fn build_prefix() -> Prefix {
    Prefix::new(Family::V4, 0x0a00_0000 << 96, 16)
}

pub(super) fn build_victim_proposal(index: u16) -> Operation {
    let address = build_prefix().bits() | u128::from(index) << 96;
    build_proposal(Match::from_destination(Prefix::new(
        Family::V4,
        address,
        32,
    )))
}

pub(super) fn build_proposal(matcher: Match) -> Operation {
    let get_minimum = |field| matcher.get_range(field).map_or(0, |range| range.min);
    let header = PacketHeader {
        protocol: get_minimum(Field::Protocol).try_into().unwrap_or_default(),
        src_port: get_minimum(Field::SrcPort).try_into().unwrap_or_default(),
        length: get_minimum(Field::Length).try_into().unwrap_or_default(),
        dst_addr: matcher.dst_addr.map_or(0, |prefix| prefix.bits()),
        ..PacketHeader::default()
    };
    let factors =
        ["reflection", "new_shape", "one_sided", "sudden_onset"].map(|name| EvidenceFactor {
            name: name.into(),
            points: 4,
        });
    let evidence = Evidence {
        victim: matcher.dst_addr,
        rate_pps: 5_000_000,
        rate_bps: 40_000_000_000,
        baseline_pps: 200_000,
        threshold_pps: 1_000_000,
        window_ms: 200,
        sample_count: 1000,
        matched_sample_count: 960,
        baseline_sample_count: 2000,
        example_headers: vec![header; 8],
        factors: factors.into(),
        ..Evidence::default()
    };
    Operation::Propose(Proposal {
        evidence: Some(evidence.into()),
        sampled_headers: vec![header; Proposal::MAX_SAMPLED_HEADERS],
        ..Proposal::new(matcher)
    })
}
