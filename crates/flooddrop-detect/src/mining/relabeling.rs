//! Corrects the labels that only the destinations of the headers show to be wrong.

use flooddrop_core::PacketHeader;

use super::baseline_view::select_samples;
use super::contrast::{ContrastGoal, find_contrast};
use super::generalization::extrapolate_region;
use super::labeling::{Labels, MIN_HULL_HEADER_COUNT, label_headers};
use super::{MiningInput, count_distinct, get_class, group_by_class};
use crate::region::{BitPattern, FIRST_EPHEMERAL_PORT, MaskField, Region};

/// Traffic to fewer addresses has no distribution to compare.
const MIN_DESTINATION_COUNT: usize = 4;
/// The most by which the share of a range of addresses differs between the clients of two sites.
const MAX_SHARE_DIFFERENCE: f64 = 0.4;

/// Relabels the smaller part of a flood that happens to overlap a service of other addresses.
pub(super) fn relabel_flood_parts(labels: &mut Labels, input: &MiningInput) {
    let get_service = |header: &PacketHeader| {
        let ports = [header.src_port, header.dst_port]
            .map(|port| u32::from(port).min(FIRST_EPHEMERAL_PORT));
        (header.dst_addr, get_class(header), ports)
    };
    let flood = labels.unusual.iter().chain(&input.covered_headers);
    let mut services: Vec<_> = flood.map(|header| get_service(header)).collect();
    services.sort_unstable();
    for run in services
        .chunk_by(PartialEq::eq)
        .filter(|run| run.len() >= MIN_HULL_HEADER_COUNT)
    {
        let is_in_service = |header: &PacketHeader| get_service(header) == run[0];
        let overlap = super::select_headers(&labels.ordinary, is_in_service);
        if !(1..run.len()).contains(&overlap.len()) {
            continue;
        }
        // Headers that differ from the others only by their source are a crowd's busiest clients.
        let region = extrapolate_region(&overlap).with_pattern(MaskField::Source, BitPattern::ANY);
        let flood = labels.unusual.iter().chain(&input.covered_headers);
        if flood.filter(|header| region.contains(header)).count() * 2 > run.len() {
            continue;
        }
        let samples = select_samples(&input.baseline.samples, is_in_service);
        if input.baseline.select_established(&samples).is_empty() {
            labels.unusual.extend(
                labels
                    .ordinary
                    .extract_if(.., |header| is_in_service(header)),
            );
        }
    }
}

/// Returns the `unusual` headers of clients that the site has taken over from another one. They come
/// from other regions, over other paths, but send ordinary packets to the usual addresses in the usual
/// proportions.
pub(super) fn find_moved_clients<'a>(
    unusual: &[&'a PacketHeader],
    input: &MiningInput,
) -> Vec<&'a PacketHeader> {
    let mut moved = Vec::new();
    for headers in group_by_class(unusual) {
        let is_spread = |headers: &[&PacketHeader]| {
            count_distinct(headers, |header| header.dst_addr) >= MIN_DESTINATION_COUNT
        };
        let mut tolerant = Labels::default();
        if is_spread(&headers) {
            label_headers(
                &headers,
                ContrastGoal::PacketDifference,
                &input.baseline,
                &mut tolerant,
            );
        }
        if is_spread(&tolerant.ordinary) && has_usual_destinations(&tolerant.ordinary, input) {
            moved.extend(tolerant.ordinary);
        }
    }
    moved
}

fn has_usual_destinations(headers: &[&PacketHeader], input: &MiningInput) -> bool {
    let service = Region::from_headers(headers).build_service();
    let samples = select_samples(&input.baseline.samples, |header| {
        service.contains_shape(header)
    });
    let established = input.baseline.select_established(&samples);
    find_contrast(headers, &established, ContrastGoal::DestinationDifference).is_none_or(
        |contrast| {
            // Two sites never have quite the same mix.
            let header_count = headers
                .iter()
                .filter(|header| contrast.get_side(header) == 1)
                .count();
            let sample_count = established
                .iter()
                .filter(|sample| contrast.get_side(sample.header) == 1)
                .count();
            (header_count as f64 / headers.len() as f64
                - sample_count as f64 / established.len() as f64)
                .abs()
                < MAX_SHARE_DIFFERENCE
        },
    )
}
