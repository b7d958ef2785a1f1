//! Removes from a region the packets that no route may match.
//!
//! A router applies the route with the longest destination prefix (RFC 8955, section 5.1), so a
//! route that accepts a /24 does not protect it from a route that drops a /32. An allowlist entry
//! is therefore cut out of every route instead.

use std::collections::BTreeMap;

use flooddrop_core::{Family, Field, Fragment, Match, PacketHeader, TcpFlagsMatch};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::region::{Dimension, Region};
use crate::value_set::ValueSet;

/// A value is the flood's constant if this percentage of its headers has it.
const CONSTANT_PERCENT: usize = 95;
/// Cutting an address costs up to one route per bit, so losing this share of the flood is preferred.
const ADDRESS_CUT_PENALTY: f64 = 1.0 / 64.0;
/// The assumed loss from a cut whose effect the flood's constants do not show.
const UNKNOWN_LOSS: f64 = 0.5;

/// The values that nearly all of a flood's packets share. They show which cut loses none of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FloodConstants {
    values: BTreeMap<Dimension, u128>,
    pub(crate) tcp_flags: Option<u8>,
}

fn find_constant<T: Ord>(values: impl Iterator<Item = Option<T>>) -> Option<T> {
    let values = values.sorted_unstable().collect_vec();
    let min_count = (values.len() * CONSTANT_PERCENT).div_ceil(100);
    let mut runs = values.into_iter().dedup_with_count();
    runs.find(|(count, _)| *count >= min_count)?.1
}

impl FloodConstants {
    pub(crate) fn from_headers(headers: &[&PacketHeader]) -> Self {
        let find_value = |dimension: Dimension| {
            let values = headers.iter().map(|header| dimension.get_value(header));
            Some((dimension, find_constant(values)?))
        };
        Self {
            values: Dimension::iter_all().filter_map(find_value).collect(),
            tcp_flags: find_constant(headers.iter().map(|header| header.get_tcp_flags())),
        }
    }

    fn get_field(&self, field: Field) -> Option<u128> {
        self.values.get(&Dimension::Field(field)).copied()
    }
}

/// One way to make a region disjoint from another.
enum Cut {
    KeepValue(Dimension, u128),
    RemoveValues(Dimension),
    KeepTcpFlags(u8),
}

/// Returns whether a condition on `field` can match all of the flood's packets in `region`.
fn has_field(region: &Region, constants: &FloodConstants, field: Field) -> bool {
    let get_values = |field| match constants.get_field(field) {
        Some(value) => ValueSet::from_values([value]),
        None => region.get_values(Dimension::Field(field)).into_owned(),
    };
    let protocols = get_values(Field::Protocol);
    let has_protocol =
        |number| u8::try_from(number).is_ok_and(|number| field.exists_in_protocol(number));
    !field.is_transport()
        || !get_values(Field::Fragment).contains(Fragment::Later as u128)
            && (protocols.iter_bounds()).all(|[first, last]| (first..=last).all(has_protocol))
}

/// Returns the cut of `dimension` that separates `region` from `excluded`, and its cost: about the
/// share of the flood that it loses.
fn find_cut(
    region: &Region,
    excluded: &Region,
    constants: &FloodConstants,
    dimension: Dimension,
) -> Option<(Cut, f64)> {
    let (own, other) = (region.get_values(dimension), excluded.get_values(dimension));
    if let Some(&value) = constants.values.get(&dimension) {
        let is_separated = own.contains(value) && !other.contains(value);
        return is_separated.then_some((Cut::KeepValue(dimension, value), 0.0));
    }
    let cost = if let Dimension::Field(field) = dimension {
        let share = own.intersect(&other).count_values() / own.count_values();
        // A flood spreads over ports and lengths, but has few values of any other field.
        let is_spread = matches!(field, Field::SrcPort | Field::DstPort | Field::Length);
        let is_known = is_spread && has_field(region, constants, field);
        share.max(if is_known { 0.0 } else { UNKNOWN_LOSS })
    } else {
        // Counting an address set for each entry would take quadratic time, so its span stands for it.
        let span = ValueSet::from(vec![own.get_bounds()?]);
        let share = span.intersect(&other).count_values() / span.count_values();
        share + ADDRESS_CUT_PENALTY * (1.0 - share)
    };
    (cost < 1.0).then_some((Cut::RemoveValues(dimension), cost))
}

/// Removes `excluded` from `region`, with the cheapest cut. Returns false if that leaves none of
/// the flood; `region` must then not be used.
#[must_use]
pub(crate) fn subtract_region(
    region: &mut Region,
    excluded: &Region,
    constants: &FloodConstants,
) -> bool {
    if !region.overlaps(excluded) {
        return true;
    }
    let flags_cut = constants.tcp_flags.filter(|flags| {
        region.get_tcp_flags().matches(*flags) && !excluded.get_tcp_flags().matches(*flags)
    });
    let cheapest = (excluded.iter_conditions())
        .filter_map(|dimension| find_cut(region, excluded, constants, dimension))
        .chain(flags_cut.map(|flags| (Cut::KeepTcpFlags(flags), 0.0)))
        .min_by(|(_, left), (_, right)| left.total_cmp(right));
    match cheapest {
        None => return false,
        Some((Cut::KeepValue(dimension, value), _)) => {
            region.restrict_values(dimension, &ValueSet::from_values([value]));
        }
        Some((Cut::RemoveValues(dimension), _)) => {
            region.remove_values(dimension, &excluded.get_values(dimension));
        }
        Some((Cut::KeepTcpFlags(flags), _)) => {
            region.restrict_tcp_flags(TcpFlagsMatch::exact(flags));
        }
    }
    !region.is_empty()
}

/// Returns regions of `family` that have every packet that `entry` allows, its later fragments included.
pub(crate) fn widen_entry(entry: &Match, family: Family) -> Vec<Region> {
    let fragments = [
        entry.get_later_fragment_match(),
        entry.get_extension_fragment_match(),
    ];
    std::iter::once(entry)
        .chain(fragments.iter().flatten())
        .filter(|part| part.get_family().is_none_or(|own| own == family))
        .map(|part| Region::widen_match(part, family))
        .collect()
}
