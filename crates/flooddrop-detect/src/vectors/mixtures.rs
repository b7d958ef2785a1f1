//! Separates the floods of different victims that share a service, such as several TCP vectors at port 443.
//!
//! Together they have no constant fields, so their match would be far wider than any of them. A mixture
//! shows in pairs of headers: those to one victim agree in a field, and other pairs do not.

use std::collections::BTreeMap;

use flooddrop_core::{Field, PacketHeader};
use itertools::Itertools;

use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::prefix_set::{get_block, get_host_prefix};
use crate::statistics::{Headers, compute_surprise, count_values, find_mode};

/// A value is its victims' constant if this many times as many of its pairs agree as differ.
const MIN_AGREEMENT_RATIO: usize = 4;
/// With fewer pairs, the remainder of a mixture cannot show that it is none itself.
const MIN_REMAINDER_PAIR_COUNT: usize = 4;

/// From this log-likelihood ratio on, a sample of under half a round's headers waits for more.
const MIN_SUSPECTED_NATS: f64 = 4.0;
const CONCLUSIVE_HEADER_COUNT: usize = 80;

/// The TCP flags are no `Field`, and are `None` here.
const FIELDS: [Option<Field>; 7] = [
    Some(Field::Protocol),
    Some(Field::SrcPort),
    Some(Field::DstPort),
    None,
    Some(Field::Length),
    Some(Field::TcpWindow),
    Some(Field::PayloadPrefix),
];

type GetVictim = fn(&PacketHeader) -> u128;
/// A victim is an address, or else a block that is carpet-bombed.
const VICTIM_LEVELS: [GetVictim; 2] = [
    |header| header.dst_addr,
    |header| get_block(get_host_prefix(header)).bits(),
];

fn get_value(field: Option<Field>, header: &PacketHeader) -> Option<u128> {
    match field {
        Some(field) => Dimension::Field(field).get_value(header),
        None => {
            (header.get_tcp_flags().map(u128::from)).filter(|_| !header.has_unknown_tcp_flags())
        }
    }
}

/// Returns the adjacent headers of `sorted` that have one victim. One sender's agree in any case.
fn list_pairs<'a>(sorted: &Headers<'a>, get_victim: GetVictim) -> Vec<[&'a PacketHeader; 2]> {
    (sorted.iter().copied().tuple_windows())
        .filter(|(left, right)| {
            get_victim(left) == get_victim(right) && left.src_addr != right.src_addr
        })
        .map(<[_; 2]>::from)
        .collect()
}

/// Returns the values of `field` that are constant at their victims, sorted, and the log-likelihood
/// ratio against chance, in nats.
fn list_constants(
    headers: &Headers,
    pairs: &[[&PacketHeader; 2]],
    field: Option<Field>,
) -> (Vec<u128>, f64) {
    let agreements = pairs.iter().filter_map(|[left, right]| {
        get_value(field, left).filter(|value| Some(*value) == get_value(field, right))
    });
    let mut counts: BTreeMap<_, _> = (count_values(agreements).into_iter())
        .map(|(count, value)| (value, (count, 0)))
        .collect();
    for values in pairs
        .iter()
        .map(|pair| pair.map(|header| get_value(field, header)))
    {
        for value in values.iter().flatten().filter(|_| values[0] != values[1]) {
            counts
                .entry(*value)
                .and_modify(|(_, differing)| *differing += 1);
        }
    }
    counts.retain(|_, (agreeing, differing)| *agreeing >= MIN_AGREEMENT_RATIO * *differing);
    let measure_surprise = |(value, (agreeing, differing)): (&u128, &(usize, usize))| {
        let has_value = |header: &&&PacketHeader| get_value(field, header) == Some(*value);
        let share = headers.iter().filter(has_value).count() as f64 / headers.len() as f64;
        let total = 2 * agreeing + differing;
        let is_above_chance = (2 * agreeing) as f64 > total as f64 * share;
        compute_surprise(2 * agreeing, total, share) / 2.0 * f64::from(is_above_chance)
    };
    let surprise: f64 = counts.iter().map(measure_surprise).sum();
    (counts.into_keys().collect(), surprise)
}

/// Divides `headers` by the first field that is constant at some victims only. A victim's headers stay
/// together. A suspected mixture has no parts.
fn split_once<'a>(headers: &Headers<'a>) -> Option<Vec<Vec<&'a PacketHeader>>> {
    // Reversed indexes keep the headers of one address from being ordered by time.
    let sorted = (headers.iter().enumerate())
        .sorted_unstable_by_key(|(index, header)| (header.dst_addr, index.reverse_bits()))
        .map(|(_, header)| *header)
        .collect_vec();
    let mut is_suspected = false;
    let parts = VICTIM_LEVELS.into_iter().find_map(|get_victim| {
        if get_victim(sorted[0]) == get_victim(sorted[sorted.len() - 1]) {
            return None;
        }
        let pairs = list_pairs(&sorted, get_victim);
        FIELDS.into_iter().find_map(|field| {
            let (constants, surprise) = list_constants(headers, &pairs, field);
            if surprise < PARAMETERS.min_contrast_nats {
                is_suspected |= surprise >= MIN_SUSPECTED_NATS;
                return None;
            }
            let label_victim = |group: &Headers| {
                let mode = find_mode(group.iter().filter_map(|header| get_value(field, header)));
                let constant = mode.filter(|(count, value)| {
                    2 * count > group.len() && constants.binary_search(value).is_ok()
                });
                (get_victim(group[0]), constant.map(|(_, value)| value))
            };
            let victims = sorted.chunk_by(|left, right| get_victim(left) == get_victim(right));
            let labels: BTreeMap<_, _> = victims.map(label_victim).collect();
            let mut parts = BTreeMap::<_, Vec<_>>::new();
            for header in headers {
                let label = labels[&get_victim(header)];
                parts.entry(label).or_default().push(*header);
            }
            if parts.len() < 2 {
                return None;
            }
            let is_remainder =
                |[header, _]: &&[&PacketHeader; 2]| labels[&get_victim(header)].is_none();
            if pairs.iter().filter(is_remainder).count() < MIN_REMAINDER_PAIR_COUNT {
                parts.remove(&None);
            }
            Some(parts.into_values().collect())
        })
    });
    parts.or_else(|| (is_suspected && headers.len() < CONCLUSIVE_HEADER_COUNT).then(Vec::new))
}

/// Divides `headers` into the floods of different victims. Each part keeps the order of `headers`.
pub(super) fn split_mixture<'a>(headers: &Headers<'a>) -> Vec<Vec<&'a PacketHeader>> {
    let (mut parts, mut pending) = (Vec::new(), vec![headers.to_vec()]);
    while let Some(part) = pending.pop() {
        let is_divisible = part.len() >= PARAMETERS.min_sample_count;
        match is_divisible.then(|| split_once(&part)).flatten() {
            Some(smaller) => pending.extend(smaller),
            None => parts.push(part),
        }
    }
    parts
}
