//! Finds the services that listen on a range of ports, such as game servers and media relays.
//!
//! As one vector, their packets have a reference, and the rest of their service can be counted.

use flooddrop_core::{Field, PacketHeader, ValueRange};
use itertools::Itertools;

use super::{Baseline, Vector, build_class_match};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::{FIRST_UNPRIVILEGED_PORT, is_reply};
use crate::statistics::{Headers, add_margin, count_values};

const PORT: Dimension = Dimension::Field(Field::DstPort);

/// Moves each short run of ports that `baseline` knows from `headers`, which are of one class, into a
/// vector. Each of those ports would otherwise be a vector, and the least popular ones too small.
pub(super) fn extract_port_runs<'a>(
    headers: &mut Vec<&'a PacketHeader>,
    baseline: &Baseline,
) -> Vec<Vector<'a>> {
    let requests = (headers.iter().copied().filter(|header| !is_reply(header))).collect_vec();
    let ports = count_values(PORT.iter_values(&requests));
    let mut vectors = Vec::new();
    for run in ports.chunk_by(|left, right| right.1 - left.1 <= PARAMETERS.vectors.max_port_gap) {
        let (low, high) = (run[0].1, run[run.len() - 1].1);
        let total_count: usize = run.iter().map(|(count, _)| count).sum();
        if run.len() >= PARAMETERS.vectors.min_run_port_count
            && high - low <= PARAMETERS.vectors.max_run_width
            && total_count >= PARAMETERS.min_sample_count
            && run.iter().all(|(count, _)| 2 * count <= total_count)
            && let Some(vector) = select_known_range(headers, (low, high), total_count, baseline)
        {
            headers.retain(|header| is_reply(header) || !vector.service.matches(header));
            vectors.push(vector);
        }
    }
    vectors
}

/// Gives a `vector` without a popular port the range of its ports, if `baseline` has a service there.
pub(super) fn add_port_range<'a>(vector: Vector<'a>, baseline: &Baseline) -> Vector<'a> {
    let ports = PORT.sort_values(&vector.headers);
    let outlier_count = ports.len() / PARAMETERS.port_outlier_divisor;
    match ports[outlier_count..ports.len() - outlier_count] {
        [low, .., high]
            if vector.has_scattered_ports()
                && high - low <= PARAMETERS.vectors.max_range_width
                && !PORT.is_drifting(&vector.headers) =>
        {
            select_known_range(&vector.headers, (low, high), ports.len(), baseline)
                .unwrap_or(vector)
        }
        _ => vector,
    }
}

/// Returns whether `vector` has a range of ports, most of which none of `usual` has. The range was then
/// chosen while the vector also held the packets of a neighboring service.
pub(super) fn has_other_ports(vector: &Vector, usual: &Headers) -> bool {
    let range = vector.service.get_range(Field::DstPort);
    if range.is_none_or(|range| {
        u128::from(range.max - range.min) <= 2 * PARAMETERS.vectors.max_run_width
    }) {
        return false;
    }
    let ports = PORT.sort_values(&vector.headers);
    let outlier_count = ports.len() / PARAMETERS.vectors.core_outlier_divisor;
    let bounds = (ports[outlier_count], ports[ports.len() - 1 - outlier_count]);
    !usual.iter().any(|header| PORT.is_within(header, bounds))
}

/// Returns the requests of `headers` to the range of which `sample_count` samples span `bounds`.
fn select_known_range<'a>(
    headers: &Headers<'a>,
    bounds: (u128, u128),
    sample_count: usize,
    baseline: &Baseline,
) -> Option<Vector<'a>> {
    let first = headers.first().filter(|_| !baseline.is_starting_up)?;
    let (low, high) = add_margin(bounds, sample_count, (bounds.1 - bounds.0) / 2);
    // The margin must not take in the site's other services on reserved ports.
    let low = low.max(bounds.0.min(u128::from(FIRST_UNPRIVILEGED_PORT)));
    let [low, high] = [low, high].map(|port| u16::try_from(port).unwrap_or(u16::MAX).into());
    let mut service = build_class_match(first);
    service.set_range(Field::DstPort, Some(ValueRange::new(low, high)));
    let is_request = |header: &PacketHeader| service.matches(header) && !is_reply(header);
    let requests = (headers.iter().copied().filter(|header| is_request(header))).collect_vec();
    if requests.len() < PARAMETERS.min_sample_count {
        return None;
    }
    let vector = Vector {
        service: service.clone(),
        headers: requests,
    };
    // The ranges of different applications overlap, so only the victim's own is a reference.
    let destinations = vector.cover_destinations();
    let mut usual = baseline.headers.clone();
    usual.retain(|header| {
        header.family() == first.family()
            && PORT.is_within(header, bounds)
            && is_request(header)
            && destinations.contains_destination(header)
    });
    // Services on single ports inside the range are not a service on that range.
    let port_count = count_values(PORT.iter_values(&usual)).len();
    let is_known = bounds.0 >= u128::from(FIRST_UNPRIVILEGED_PORT)
        && usual.len() >= PARAMETERS.min_reference_count
        && 2 * port_count as u128 > (bounds.1 - bounds.0).min(usual.len() as u128);
    is_known.then_some(vector)
}
