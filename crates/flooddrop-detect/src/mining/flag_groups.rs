//! Gives each of several simultaneous TCP floods at one service a match of its own.
//!
//! Their common match is far wider than any of them, and would include the FINs and resets that
//! clients send after their sockets are gone. Those are too seldom to be sampled before a crowd.

use flooddrop_core::tcp_flags::{ACK, FIN, RST};
use flooddrop_core::{Field, Match, PacketHeader, ValueRange};
use itertools::Itertools;

use super::shape::{add_constants, get_known_flags};
use crate::parameters::PARAMETERS;
use crate::protocols::is_connectionless;
use crate::statistics::{Headers, ShapeFilter, count_headers, get_percent};

const CLOSING_FLAGS: [u8; 3] = [FIN | ACK, RST, RST | ACK];

fn get_constant(shape: &Match, field: Field) -> Option<ValueRange> {
    shape.get_range(field).filter(|range| range.is_exact())
}

/// Divides `headers` by `get_key`, and omits the groups that are too small to show their constants.
fn group_headers<'a>(
    headers: &Headers<'a>,
    get_key: impl Fn(&PacketHeader) -> u16,
) -> Vec<Vec<&'a PacketHeader>> {
    let sorted = (headers.iter().copied())
        .sorted_by_key(|header| get_key(header))
        .collect_vec();
    (sorted.chunk_by(|left, right| get_key(left) == get_key(right)))
        .filter(|group| group.len() >= PARAMETERS.mining.min_flag_group_count)
        .map(<[_]>::to_vec)
        .collect()
}

/// Returns the matches for `group`, the headers of `flood` with one combination of flags. A crowd's
/// headers in it can hide the flood's constants, which its repeated windows then show.
fn fit_group(shape: &Match, group: &Headers, flood: &Headers, legitimate: &Headers) -> Vec<Match> {
    let fit_part = |headers: &Headers| {
        let part = add_constants(shape.clone(), headers, PARAMETERS.mining.flag_group_percent);
        let filter = ShapeFilter::new(&part);
        (!legitimate.iter().any(|header| filter.may_match(header))).then_some(part)
    };
    let whole = fit_part(group);
    // Without connection state, `legitimate` has the clients' closing segments.
    let is_closing = CLOSING_FLAGS.contains(&group[0].tcp_flags) && is_connectionless(group[0]);
    let is_narrow = |part: &Match| !is_closing || get_constant(part, Field::TcpWindow).is_some();
    if whole.as_ref().is_some_and(is_narrow) {
        return Vec::from_iter(whole);
    }
    let windows = group_headers(group, |header| header.tcp_window);
    let parts = (windows.iter().filter_map(|headers| fit_part(headers))).collect_vec();
    // A small group of closing segments without constants may be the crowd's own.
    let is_large = group.len() * PARAMETERS.mining.closing_group_divisor >= flood.len();
    if parts.is_empty() && is_large {
        Vec::from_iter(whole)
    } else {
        parts
    }
}

/// Returns matches for each combination of TCP flags in `flood` that spare `legitimate`, if `shape` would
/// match FINs or resets and the combinations have constants of their own. Later rounds add the groups
/// that had too few headers.
pub(super) fn list_flag_groups(
    shape: &Match,
    flood: &Headers,
    legitimate: &Headers,
) -> Option<Vec<Match>> {
    let matches_closing = (CLOSING_FLAGS.into_iter())
        .any(|closing| shape.tcp_flags.is_none_or(|flags| flags.matches(closing)));
    if !matches_closing || flood.iter().any(|header| get_known_flags(header).is_none()) {
        return None;
    }
    let filter = ShapeFilter::new(shape);
    let flood = (flood.iter().copied()).filter(|header| filter.may_match(header));
    let flood = &flood.collect_vec();
    let groups = group_headers(flood, |header| header.tcp_flags.into());
    if !(2..=PARAMETERS.mining.max_listed_value_count).contains(&groups.len()) {
        return None;
    }
    let parts = (groups.iter())
        .flat_map(|group| fit_group(shape, group, flood, legitimate))
        .collect_vec();
    let has_own_constants = [Field::Length, Field::TcpWindow].into_iter().any(|field| {
        let mut constants = parts.iter().filter_map(|part| get_constant(part, field));
        !constants.all_equal()
    });
    let is_listed = |header: &PacketHeader| parts.iter().any(|part| part.may_match(header));
    // In a small sample, several floods have too few headers for a group.
    let unlisted_count = count_headers(flood, |header| !is_listed(header));
    let min_percent = if unlisted_count < PARAMETERS.min_sample_count as u64 {
        PARAMETERS.majority_percent
    } else {
        PARAMETERS.mining.flag_list_percent
    };
    (has_own_constants
        && parts.len() <= PARAMETERS.mining.max_listed_value_count
        && get_percent(flood, is_listed) >= min_percent)
        .then_some(parts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    #[test]
    fn crowd_in_the_sample_gets_no_match_and_hides_no_constant() {
        let draw_tcp = |(count, fields)| {
            draw_headers(
                count,
                &format!("protocol = 'tcp'; connection = 'new';{fields}"),
            )
        };
        let client_syn = "tcp_flags = 'S'; length = 60; tcp_window = 64240";
        let flood = [
            (20, "tcp_flags = 'S'; length = 44; tcp_window = 8192"),
            (20, "tcp_flags = 'FA'; length = 40; tcp_window = 5840"),
            (40, "tcp_flags = 'A'; length = 40; tcp_window = 17520"),
            (8, client_syn),
            (5, "tcp_flags = 'FA'; length = 52; tcp_window = '250-8000'"),
            (5, "tcp_flags = 'R'; length = 52; tcp_window = '250-8000'"),
        ]
        .map(draw_tcp)
        .concat();
        let legitimate = draw_tcp((10, client_syn));
        let [flood, legitimate] = [&flood, &legitimate].map(|headers| borrow_headers(headers));
        let parts = list_flag_groups(&Match::default(), &flood, &legitimate).unwrap();
        let windows = parts
            .iter()
            .map(|part| get_constant(part, Field::TcpWindow));
        let expected = [8192, 17520, 5840].map(|window| Some(ValueRange::exact(window)));
        assert_eq!(windows.collect_vec(), expected);
    }
}
