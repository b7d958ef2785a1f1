//! A conjunction of conditions on header fields, and the reference matcher.

use crate::{
    AddressRange, Family, Field, Fragment, PacketHeader, Prefix, TcpFlagsMatch, ValueError,
    ValueRange, protocol,
};

/// The packets that a rule applies to. An omitted field matches anything, and a transport field
/// never matches a packet that lacks it. The default matches every packet.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Match {
    /// The destination prefix. For a range, this is the longest prefix that covers it.
    pub dst_addr: Option<Prefix>,
    /// The source prefix. For a range, this is the longest prefix that covers it.
    pub src_addr: Option<Prefix>,
    /// The TCP flags.
    pub tcp_flags: Option<TcpFlagsMatch>,
    /// Bit `field` is set if `ranges[field]` applies. The other ranges are zero.
    field_mask: u16,
    ranges: [ValueRange; Field::COUNT],
    /// The destination and source ranges that are not prefixes. Boxed, because few matches have one.
    partial_prefixes: Option<Box<[Option<AddressRange>; 2]>>,
    pub(crate) has_unknown_field: bool,
}

impl Match {
    /// Creates the match for all packets to `prefix`.
    pub fn from_destination(prefix: Prefix) -> Self {
        Self {
            dst_addr: Some(prefix),
            ..Self::default()
        }
    }

    /// Creates the stand-in for a match that this release cannot read. It matches nothing.
    pub fn unknown() -> Self {
        Self {
            has_unknown_field: true,
            ..Self::default()
        }
    }

    /// Creates the match that fixes every field of `header`.
    pub fn from_header(header: &PacketHeader) -> Self {
        let mut exact = Self::from_destination(header.destination().into());
        exact.src_addr = Some(header.source().into());
        exact.tcp_flags = header.get_tcp_flags().map(TcpFlagsMatch::exact);
        for field in Field::ALL {
            exact.set_range(field, header.get_value(field).map(ValueRange::exact));
        }
        exact
    }

    /// Returns the condition on `field`.
    #[inline]
    pub fn get_range(&self, field: Field) -> Option<ValueRange> {
        (self.field_mask >> field as u8 & 1 == 1).then(|| self.ranges[field as usize])
    }

    /// Sets or removes the condition on `field`.
    pub fn set_range(&mut self, field: Field, range: Option<ValueRange>) {
        self.field_mask &= !(1 << field as u8);
        self.field_mask |= u16::from(range.is_some()) << field as u8;
        self.ranges[field as usize] = range.unwrap_or_default();
    }

    /// Returns the conditions on numeric fields, in the order of [`Field::ALL`].
    #[inline]
    pub fn iter_ranges(&self) -> impl Iterator<Item = (Field, ValueRange)> {
        Field::ALL
            .into_iter()
            .filter_map(|field| Some((field, self.get_range(field)?)))
    }

    /// Returns the exact conditions on the destination and the source.
    pub fn get_address_ranges(&self) -> [Option<AddressRange>; 2] {
        let [destination, source] = self
            .partial_prefixes
            .as_deref()
            .copied()
            .unwrap_or_default();
        [
            destination.or(self.dst_addr.map(AddressRange::from)),
            source.or(self.src_addr.map(AddressRange::from)),
        ]
    }

    /// Replaces the conditions on the destination and the source.
    pub fn set_address_ranges(&mut self, ranges: [Option<AddressRange>; 2]) {
        [self.dst_addr, self.src_addr] =
            ranges.map(|range| range.map(AddressRange::to_covering_prefix));
        let partial = ranges.map(|range| range.filter(|range| !range.is_prefix()));
        self.partial_prefixes = (partial != [None; 2]).then(|| Box::new(partial));
    }

    /// Returns whether `dst_addr` or `src_addr` is wider than [`Self::get_address_ranges`].
    pub const fn has_partial_prefix(&self) -> bool {
        self.partial_prefixes.is_some()
    }

    #[cold]
    fn matches_address_ranges(&self, header: &PacketHeader) -> bool {
        std::iter::zip(
            self.get_address_ranges(),
            [header.dst_addr, header.src_addr],
        )
        .all(|(range, bits)| range.is_none_or(|range| range.contains(bits)))
    }

    /// Returns whether `compare` holds for each address that both matches have. Compare the
    /// prefixes first: without a partial prefix, this skips the comparison.
    #[inline]
    fn compare_address_ranges(
        &self,
        other: &Self,
        compare: fn(AddressRange, AddressRange) -> bool,
    ) -> bool {
        !(self.has_partial_prefix() || other.has_partial_prefix())
            || std::iter::zip(self.get_address_ranges(), other.get_address_ranges()).all(
                |(left, right)| {
                    left.zip(right)
                        .is_none_or(|(left, right)| compare(left, right))
                },
            )
    }

    /// Returns the address family that the match is confined to.
    pub fn get_family(&self) -> Option<Family> {
        self.dst_addr
            .or(self.src_addr)
            .map(|prefix| prefix.family())
    }

    /// Returns whether a later release wrote a field that this one does not know. Such a match
    /// matches nothing, because ignoring the field would widen it.
    pub const fn has_unknown_field(&self) -> bool {
        self.has_unknown_field
    }

    /// Returns whether `header` meets every condition. This is the reference matcher.
    #[inline]
    pub fn matches(&self, header: &PacketHeader) -> bool {
        let family = header.family();
        self.dst_addr
            .is_none_or(|prefix| prefix.contains(family, header.dst_addr))
            && self
                .src_addr
                .is_none_or(|prefix| prefix.contains(family, header.src_addr))
            && self.tcp_flags.is_none_or(|expected| {
                header
                    .get_tcp_flags()
                    .is_some_and(|flags| expected.matches(flags))
            })
            && self.iter_ranges().all(|(field, range)| {
                header
                    .get_value(field)
                    .is_some_and(|value| range.contains(value))
            })
            && !self.has_unknown_field
            && (!self.has_partial_prefix() || self.matches_address_ranges(header))
    }

    /// Returns true only if every packet that `other` matches also matches this. The comparison
    /// is by field, so it does not infer, for example, the protocol from TCP flags.
    pub fn covers(&self, other: &Self) -> bool {
        fn covers_field<T>(wide: Option<T>, narrow: Option<T>, covers: fn(T, T) -> bool) -> bool {
            wide.is_none_or(|wide| narrow.is_some_and(|narrow| covers(wide, narrow)))
        }
        covers_field(
            self.dst_addr.as_ref(),
            other.dst_addr.as_ref(),
            Prefix::covers,
        ) && covers_field(
            self.src_addr.as_ref(),
            other.src_addr.as_ref(),
            Prefix::covers,
        ) && covers_field(self.tcp_flags, other.tcp_flags, TcpFlagsMatch::covers)
            && Field::ALL.into_iter().all(|field| {
                covers_field(
                    self.get_range(field),
                    other.get_range(field),
                    ValueRange::covers,
                )
            })
            && !self.has_unknown_field
            && self.compare_address_ranges(other, AddressRange::covers)
    }

    /// Returns false only if no packet matches both. The comparison is by field.
    pub fn overlaps(&self, other: &Self) -> bool {
        fn overlaps_field<T>(
            left: Option<T>,
            right: Option<T>,
            overlaps: fn(T, T) -> bool,
        ) -> bool {
            left.zip(right)
                .is_none_or(|(left, right)| overlaps(left, right))
        }
        overlaps_field(
            self.dst_addr.as_ref(),
            other.dst_addr.as_ref(),
            Prefix::overlaps,
        ) && overlaps_field(
            self.src_addr.as_ref(),
            other.src_addr.as_ref(),
            Prefix::overlaps,
        ) && overlaps_field(self.tcp_flags, other.tcp_flags, TcpFlagsMatch::overlaps)
            && Field::ALL.into_iter().all(|field| {
                overlaps_field(
                    self.get_range(field),
                    other.get_range(field),
                    ValueRange::overlaps,
                )
            })
            && self.compare_address_ranges(other, AddressRange::overlaps)
    }

    /// Returns whether the match has no prefix of at least /8 (IPv6: /16), and no range of at most
    /// that size. An operator must confirm such a rule.
    pub fn is_broad(&self) -> bool {
        let min_length = if self.get_family() == Some(Family::V4) {
            8
        } else {
            16
        };
        self.get_address_ranges()
            .into_iter()
            .flatten()
            .all(|range| {
                let [first, last] = range.bounds();
                (last - first).leading_zeros() < min_length
            })
    }

    /// Checks that the ranges are valid and that some packet can match.
    pub fn validate(&self) -> Result<(), ValueError> {
        if self.has_unknown_field {
            return Err(ValueError::new(
                "the match has a field that this release does not know",
            ));
        }
        self.validate_families()?;
        self.iter_ranges()
            .try_for_each(|(field, range)| field.validate_range(range))?;
        self.validate_transport_fields()
    }

    pub(crate) fn validate_families(&self) -> Result<(), ValueError> {
        match self.dst_addr.zip(self.src_addr) {
            Some((destination, source)) if destination.family() != source.family() => {
                Err(ValueError::new(format!(
                    "dst_addr {destination} and src_addr {source} are of different address families"
                )))
            }
            _ => Ok(()),
        }
    }

    fn validate_transport_fields(&self) -> Result<(), ValueError> {
        let iter_fields = || {
            self.iter_ranges()
                .map(|(field, _)| field)
                .filter(|field| field.is_transport())
        };
        if self.tcp_flags.is_none() && iter_fields().next().is_none() {
            return Ok(());
        }
        let is_possible = |number: u8| {
            self.get_range(Field::Protocol)
                .is_none_or(|range| range.contains(number.into()))
                && (self.tcp_flags.is_none() || number == protocol::TCP)
                && iter_fields().all(|field| field.exists_in_protocol(number))
        };
        let later = ValueRange::exact(Fragment::Later as u32);
        let cause = if self.get_range(Field::Fragment) == Some(later) {
            "later fragment".to_owned()
        } else if (0..=u8::MAX).any(is_possible) {
            return Ok(());
        } else if let Some(range) = self.get_range(Field::Protocol) {
            format!("packet of protocol {}", Field::Protocol.format_range(range))
        } else {
            "packet".to_owned()
        };
        let names: Vec<_> = iter_fields()
            .map(Field::name)
            .chain(self.tcp_flags.map(|_| "tcp_flags"))
            .collect();
        Err(ValueError::new(format!(
            "the match can never apply: no {cause} has {}",
            names.join(" and ")
        )))
    }
}
