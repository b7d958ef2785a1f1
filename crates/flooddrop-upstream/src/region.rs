//! The packets that FlowSpec can describe: a set of values for each header field.

use std::borrow::Cow;
use std::collections::BTreeMap;

use flooddrop_bgp::{FLOWSPEC_FIELDS, FlowSpecMatch};
use flooddrop_core::{
    Family, Field, Fragment, Match, PacketHeader, Prefix, TcpFlagsMatch, ValueRange, protocol,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::value_set::ValueSet;

/// The most ranges of one field. FRR takes five terms per field, so they need up to three routes.
pub(crate) const MAX_RANGE_COUNT: usize = 5;

/// A part of a header that a route can match by ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Dimension {
    Field(Field),
    Destination,
    Source,
}

const PROTOCOL: Dimension = Dimension::Field(Field::Protocol);
const FRAGMENT: Dimension = Dimension::Field(Field::Fragment);

fn align_right(family: Family, bits: u128) -> u128 {
    bits >> (128 - family.bit_count())
}

impl Dimension {
    pub(crate) fn iter_all() -> impl Iterator<Item = Self> {
        let fields = FLOWSPEC_FIELDS.into_iter().map(Self::Field);
        fields.chain([Self::Destination, Self::Source])
    }

    pub(crate) const fn is_address(self) -> bool {
        !matches!(self, Self::Field(_))
    }

    /// Returns the value of `header`, if the packet has one.
    pub(crate) fn get_value(self, header: &PacketHeader) -> Option<u128> {
        match self {
            Self::Destination => Some(align_right(header.family(), header.dst_addr)),
            Self::Source => Some(align_right(header.family(), header.src_addr)),
            Self::Field(field) => header.get_value(field).map(u128::from),
        }
    }

    fn get_max_value(self, family: Family) -> u128 {
        match self {
            Self::Field(field) => field.max_value().into(),
            _ => align_right(family, u128::MAX),
        }
    }
}

/// A conjunction of conditions that a router can evaluate. It takes at least one route for each pair
/// of a destination and a source prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Region {
    family: Family,
    /// An absent dimension matches every packet.
    sets: BTreeMap<Dimension, ValueSet>,
    /// The value and the mask of a [`TcpFlagsMatch`]. A mask of 0 matches every packet.
    tcp_flags: (u8, u8),
}

impl Region {
    /// Returns the smallest region of `family` that has every packet of `matcher`: the match
    /// without its TTL, window, payload and connection state.
    pub(crate) fn widen_match(matcher: &Match, family: Family) -> Self {
        let mut region = Self {
            family,
            sets: BTreeMap::new(),
            tcp_flags: (matcher.tcp_flags).map_or((0, 0), |flags| (flags.value, flags.mask)),
        };
        let addresses = [Dimension::Destination, Dimension::Source];
        for (dimension, range) in addresses.into_iter().zip(matcher.get_address_ranges()) {
            if let Some(range) = range {
                let [first, last] = range.bounds().map(|bits| align_right(family, bits));
                region.sets.insert(dimension, (first..=last).into());
            }
        }
        for (field, range) in matcher.iter_ranges() {
            if FLOWSPEC_FIELDS.contains(&field) {
                let values = (range.min.into()..=range.max.into()).into();
                region.sets.insert(Dimension::Field(field), values);
            }
        }
        // A removed condition still implies its protocols, and a packet with a transport header.
        region.restrict_values(PROTOCOL, &ValueSet::from_values(matcher.iter_protocols()));
        if matcher.iter_ranges().any(|(field, _)| field.is_transport()) {
            region.restrict_values(FRAGMENT, &(0..=Fragment::First as u128).into());
        }
        region
    }

    pub(crate) const fn get_tcp_flags(&self) -> TcpFlagsMatch {
        let (value, mask) = self.tcp_flags;
        TcpFlagsMatch { value, mask }
    }

    /// Returns whether a condition needs a transport header, which no later fragment has.
    pub(crate) fn needs_transport_header(&self) -> bool {
        let is_transport =
            |dimension| matches!(dimension, Dimension::Field(field) if field.is_transport());
        self.get_tcp_flags().mask != 0 || self.sets.keys().copied().any(is_transport)
    }

    /// Returns the values that a matching packet can have in `dimension`.
    pub(crate) fn get_values(&self, dimension: Dimension) -> Cow<'_, ValueSet> {
        let values = self.sets.get(&dimension).map_or_else(
            || Cow::Owned((0..=dimension.get_max_value(self.family)).into()),
            Cow::Borrowed,
        );
        if dimension == FRAGMENT && self.needs_transport_header() {
            return Cow::Owned(values.intersect(&(0..=Fragment::First as u128).into()));
        }
        values
    }

    /// Keeps only the packets that have one of `values` in `dimension`.
    pub(crate) fn restrict_values(&mut self, dimension: Dimension, values: &ValueSet) {
        let current = self.get_values(dimension);
        let mut remaining = current.intersect(values);
        if remaining == *current {
            return;
        }
        if !dimension.is_address() {
            remaining.keep_largest_ranges(MAX_RANGE_COUNT);
        }
        self.sets.insert(dimension, remaining);
        if let Dimension::Field(field) = dimension {
            let protocols = (0..=u8::MAX).filter(|number| field.exists_in_protocol(*number));
            self.restrict_values(PROTOCOL, &ValueSet::from_values(protocols));
        }
    }

    /// Keeps only the packets that have another value than `values` in `dimension`.
    pub(crate) fn remove_values(&mut self, dimension: Dimension, values: &ValueSet) {
        // An address set can have thousands of ranges, so it is changed in place.
        if let Some(set) = self.sets.get_mut(&dimension)
            && dimension.is_address()
        {
            return set.subtract(values);
        }
        let mut remaining = self.get_values(dimension).into_owned();
        remaining.subtract(values);
        self.restrict_values(dimension, &remaining);
    }

    /// Keeps only the TCP segments that `flags` matches, which must overlap the region's.
    pub(crate) fn restrict_tcp_flags(&mut self, flags: TcpFlagsMatch) {
        let current = self.get_tcp_flags();
        debug_assert!(current.overlaps(flags));
        self.tcp_flags = (current.value | flags.value, current.mask | flags.mask);
        self.restrict_values(PROTOCOL, &ValueSet::from_values([protocol::TCP]));
    }

    /// Returns the dimensions in which [`Self::get_values`] can lack a value.
    pub(crate) fn iter_conditions(&self) -> impl Iterator<Item = Dimension> {
        let is_implied = self.needs_transport_header() && !self.sets.contains_key(&FRAGMENT);
        (self.sets.keys().copied()).chain(is_implied.then_some(FRAGMENT))
    }

    /// Returns false only if no packet is in both regions, which must be of one family.
    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.get_tcp_flags().overlaps(other.get_tcp_flags())
            && (other.iter_conditions()).all(|dimension| {
                (self.get_values(dimension)).overlaps(&other.get_values(dimension))
            })
    }

    pub(crate) fn is_empty(&self) -> bool {
        (self.sets.keys()).any(|dimension| self.get_values(*dimension).is_empty())
    }

    pub(crate) fn matches(&self, header: &PacketHeader) -> bool {
        let flags = self.get_tcp_flags();
        header.family() == self.family
            && self.sets.iter().all(|(dimension, values)| {
                (dimension.get_value(header)).is_some_and(|value| values.contains(value))
            })
            && (flags.mask == 0 || header.get_tcp_flags().is_some_and(|own| flags.matches(own)))
    }

    /// Returns the `max_count` largest prefixes of an address dimension, each with its share of it.
    fn list_prefixes(&self, dimension: Dimension, max_count: usize) -> Vec<(Prefix, f64)> {
        let (mut values, bit_count) = (
            self.get_values(dimension).into_owned(),
            self.family.bit_count(),
        );
        let value_count = values.count_values();
        values.keep_largest_ranges(max_count);
        let build_prefix = |(first, free_bits): (u128, u32)| {
            let length = bit_count.saturating_sub(free_bits.try_into().unwrap_or(u8::MAX));
            let prefix = Prefix::new(self.family, first << (128 - bit_count), length);
            (prefix, f64::from(free_bits).exp2() / value_count)
        };
        let prefixes = values.iter_blocks().map(build_prefix);
        let largest =
            prefixes.k_smallest_by_key(max_count, |(prefix, _)| (prefix.length(), *prefix));
        largest.collect()
    }

    /// Returns the `max_count` largest routes, each with its share of the region's address pairs.
    pub(crate) fn list_routes(&self, max_count: usize) -> Vec<(FlowSpecMatch, f64)> {
        if self.is_empty() {
            return Vec::new();
        }
        let convert_bounds = |bounds: [u128; 2]| {
            let [min, max] = bounds.map(|value| value.try_into().unwrap_or(u32::MAX));
            ValueRange::new(min, max)
        };
        let ranges: BTreeMap<_, _> = (self.sets.iter())
            .filter_map(|(dimension, values)| match dimension {
                Dimension::Field(field) => {
                    Some((*field, values.iter_bounds().map(convert_bounds).collect()))
                }
                _ => None,
            })
            .collect();
        let flags = self.get_tcp_flags();
        let [destinations, sources] = [Dimension::Destination, Dimension::Source]
            .map(|dimension| self.list_prefixes(dimension, max_count));
        (destinations.into_iter().cartesian_product(sources))
            .k_smallest_by_key(max_count, |((destination, _), (source, _))| {
                let length = u16::from(destination.length()) + u16::from(source.length());
                (length, *destination, *source)
            })
            .flat_map(|((dst_addr, destination_share), (source, source_share))| {
                let matcher = FlowSpecMatch {
                    dst_addr,
                    src_addr: (source.length() > 0).then_some(source),
                    ranges: ranges.clone(),
                    tcp_flags: (flags.mask != 0).then(|| vec![flags]),
                };
                let parts = matcher.split_conditions().take(max_count).collect_vec();
                let share = destination_share * source_share / parts.len() as f64;
                parts.into_iter().map(move |part| (part, share))
            })
            .take(max_count)
            .collect()
    }
}
