//! A conjunction of conditions on a packet, and the reference matcher.

use std::sync::Arc;

use crate::frame::EXTENSION_HEADERS;
use crate::{
    AddressRange, Connection, ConnectionSet, DeferredConditions, Family, Field, Fragment,
    PacketHeader, PacketView, Prefix, TcpFlagsMatch, ValueError, ValueRange, protocol,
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
    /// The connection states.
    pub connection: Option<ConnectionSet>,
    /// Whether packets for which [`PacketHeader::is_opening_packet`] holds are excluded.
    pub spares_opening: bool,
    /// Bit `field` is set if `ranges[field]` applies. The other ranges are zero.
    field_mask: u16,
    ranges: [ValueRange; Field::COUNT],
    /// Boxed, because few matches have one. It is never the default.
    rare: Option<Box<RareConditions>>,
    pub(crate) has_unknown_field: bool,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct RareConditions {
    /// The destination and source ranges that are not prefixes.
    partial_prefixes: [Option<AddressRange>; 2],
    deferred: Option<Arc<DeferredConditions>>,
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
        exact.connection =
            (header.connection() != Connection::Unknown).then(|| header.connection().into());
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
        let mut remaining_mask = self.field_mask;
        std::iter::from_fn(move || {
            let index = remaining_mask.trailing_zeros() as usize;
            remaining_mask &= remaining_mask.wrapping_sub(1);
            Some((*Field::ALL.get(index)?, self.ranges[index]))
        })
    }

    /// Returns the exact conditions on the destination and the source.
    pub fn get_address_ranges(&self) -> [Option<AddressRange>; 2] {
        let [destination, source] =
            (self.rare.as_ref()).map_or([None; 2], |rare| rare.partial_prefixes);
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
        self.edit_rare_conditions(partial == [None; 2], |rare| rare.partial_prefixes = partial);
    }

    /// Runs `edit`, unless it `is_removal` of a condition that the match lacks.
    fn edit_rare_conditions(&mut self, is_removal: bool, edit: impl FnOnce(&mut RareConditions)) {
        if self.rare.is_some() || !is_removal {
            edit(self.rare.get_or_insert_default());
            self.rare
                .take_if(|rare| **rare == RareConditions::default());
        }
    }

    /// Returns whether `dst_addr` or `src_addr` is wider than [`Self::get_address_ranges`].
    #[inline]
    pub fn has_partial_prefix(&self) -> bool {
        (self.rare.as_ref()).is_some_and(|rare| rare.partial_prefixes != [None; 2])
    }

    /// Returns the conditions that a header does not decide, if there are any.
    #[inline]
    pub fn find_deferred(&self) -> Option<&Arc<DeferredConditions>> {
        self.rare.as_ref()?.deferred.as_ref()
    }

    /// Returns the conditions that a header does not decide. They may be empty.
    #[inline]
    pub fn get_deferred(&self) -> &DeferredConditions {
        self.find_deferred()
            .map_or(const { &DeferredConditions::NONE }, Arc::as_ref)
    }

    /// Returns the name of the set that must have the source.
    #[inline]
    pub fn get_source_set_name(&self) -> Option<&Arc<str>> {
        self.find_deferred()?.source_set.as_ref()
    }

    /// Sets the conditions that a header does not decide, and returns the previous ones.
    pub fn replace_deferred(&mut self, conditions: DeferredConditions) -> DeferredConditions {
        let mut swapped = (!conditions.is_empty()).then(|| Arc::new(conditions));
        self.edit_rare_conditions(swapped.is_none(), |rare| {
            std::mem::swap(&mut rare.deferred, &mut swapped);
        });
        swapped.map(Arc::unwrap_or_clone).unwrap_or_default()
    }

    /// Returns whether a condition excludes the packets without a transport header.
    pub fn needs_transport(&self) -> bool {
        self.tcp_flags.is_some()
            || self.iter_ranges().any(|(field, _)| field.is_transport())
            || self.get_deferred().reads_payload()
    }

    #[cold]
    fn matches_address_ranges(&self, header: &PacketHeader) -> bool {
        std::iter::zip(
            self.get_address_ranges(),
            [header.dst_addr, header.src_addr],
        )
        .all(|(range, bits)| range.is_none_or(|range| range.contains(bits)))
    }

    /// Returns whether `compare` holds for each address that both matches have.
    fn compare_address_ranges(
        &self,
        other: &Self,
        compare: fn(AddressRange, AddressRange) -> bool,
    ) -> bool {
        std::iter::zip(self.get_address_ranges(), other.get_address_ranges()).all(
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

    /// Returns the connection states that can match.
    #[inline]
    pub fn get_connection_set(&self) -> ConnectionSet {
        self.connection.unwrap_or(ConnectionSet::ALL)
    }

    /// Returns whether `packet` meets every condition. This is the reference matcher.
    pub fn matches_packet(&self, packet: &PacketView<'_>) -> bool {
        self.matches_header_conditions(packet.header())
            && self.get_deferred().matches_packet(packet)
    }

    /// Returns whether `header` alone shows that its packet matches. It never does if the match has
    /// [deferred conditions](Self::find_deferred).
    #[inline]
    pub fn matches(&self, header: &PacketHeader) -> bool {
        self.compare_header(header, false) && self.find_deferred().is_none()
    }

    /// Returns whether `header` meets every condition that is not deferred.
    pub fn matches_header_conditions(&self, header: &PacketHeader) -> bool {
        self.compare_header(header, false)
    }

    /// Returns whether the packet behind the sample `header` can have matched: a deferred condition
    /// counts as met, as does one on a field that [`PacketHeader::is_unknown`].
    #[inline]
    pub fn may_match(&self, header: &PacketHeader) -> bool {
        self.compare_header(header, true)
    }

    #[inline]
    fn compare_header(&self, header: &PacketHeader, unknown_matches: bool) -> bool {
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
                    || (unknown_matches && header.has_unknown_tcp_flags())
            })
            && self.iter_ranges().all(|(field, range)| {
                header
                    .get_value(field)
                    .is_some_and(|value| range.contains(value))
                    || (unknown_matches && header.is_unknown(field))
            })
            && self.get_connection_set().contains(header.connection())
            && !(self.spares_opening && header.is_opening_packet())
            && !self.has_unknown_field
            && (self.rare.is_none() || self.matches_address_ranges(header))
    }

    /// Returns the later fragments that this match also covers as an allowlist entry, so that an
    /// allowlisted datagram arrives whole: those with its addresses and one of [`Self::iter_protocols`].
    /// The result has the range of those protocols. `None` if the match already covers the
    /// fragments, or applies to no fragmented datagram.
    pub fn get_later_fragment_match(&self) -> Option<Self> {
        let mut later = self.build_fragment_match()?;
        let mut protocols = self.iter_protocols().map(u32::from);
        let first_protocol = protocols.next()?;
        let protocol_range =
            ValueRange::new(first_protocol, protocols.last().unwrap_or(first_protocol));
        later.set_range(Field::Protocol, Some(protocol_range));
        (!self.covers(&later)).then_some(later)
    }

    /// Like [`Self::get_later_fragment_match`], for the IPv6 fragments whose protocol is one of
    /// [`EXTENSION_HEADERS`], which hides that of their datagram. The result has no `protocol`.
    pub fn get_extension_fragment_match(&self) -> Option<Self> {
        let mut later = self.build_fragment_match()?;
        match self.get_family() {
            Some(Family::V4) => return None,
            Some(Family::V6) => {}
            None => later.set_address_ranges([AddressRange::new(Family::V6, 0, u128::MAX), None]),
        }
        self.iter_protocols().next().map(|_| later)
    }

    /// Returns the later fragments with the addresses of this match, unless it needs none.
    fn build_fragment_match(&self) -> Option<Self> {
        let mut later = Self::default();
        later.set_address_ranges(self.get_address_ranges());
        later.set_range(
            Field::Fragment,
            Some(ValueRange::exact(Fragment::Later as u32)),
        );
        let matches_first = self
            .get_range(Field::Fragment)
            .is_none_or(|range| range.contains(Fragment::First as u32));
        // A host ignores fragmented neighbor discovery (RFC 6980, section 5).
        let is_neighbor_discovery = self.get_range(Field::Protocol)
            == Some(ValueRange::exact(protocol::ICMPV6.into()))
            && self
                .get_range(Field::IcmpType)
                .is_some_and(|types| ValueRange::new(133, 137).covers(types));
        (matches_first && !is_neighbor_discovery && !self.has_unknown_field && !self.covers(&later))
            .then_some(later)
    }

    /// Returns whether this match, as an allowlist entry, exempts `header`.
    pub fn allows(&self, header: &PacketHeader) -> bool {
        let is_matched = |later: Option<Self>| later.is_some_and(|later| later.matches(header));
        self.matches(header)
            || (header.fragment() == Fragment::Later
                && ((is_matched(self.get_later_fragment_match())
                    && self
                        .iter_protocols()
                        .any(|number| number == header.protocol))
                    || (EXTENSION_HEADERS.contains(&header.protocol)
                        && is_matched(self.get_extension_fragment_match()))))
    }

    /// Returns the IP protocols that have every field of the match, and meet its `protocol`.
    pub fn iter_protocols(&self) -> impl Iterator<Item = u8> {
        (0..=u8::MAX).filter(|&number| {
            self.get_range(Field::Protocol)
                .is_none_or(|range| range.contains(number.into()))
                && (self.tcp_flags.is_none() || number == protocol::TCP)
                && self.get_deferred().admits_protocol(number)
                && self
                    .iter_ranges()
                    .all(|(field, _)| field.exists_in_protocol(number))
        })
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
            && self.get_connection_set().covers(other.get_connection_set())
            && (other.spares_opening || !self.spares_opening)
            && !self.has_unknown_field
            && (self.rare.is_none()
                || self.compare_address_ranges(other, AddressRange::covers)
                    && self.get_deferred().covers(other.get_deferred()))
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
            && self
                .get_connection_set()
                .overlaps(other.get_connection_set())
            && (self.rare.is_none() && other.rare.is_none()
                || self.compare_address_ranges(other, AddressRange::overlaps)
                    && self.get_deferred().overlaps(other.get_deferred()))
    }

    /// Returns whether the match has no prefix of at least /8 (IPv6: /16), and no range of at most
    /// that size. A set does not count.
    pub fn has_only_broad_addresses(&self) -> bool {
        (self.get_address_ranges().iter().flatten()).all(AddressRange::is_broad)
    }

    /// Returns whether an operator must confirm a rule with this match. If it has a set, that
    /// depends on the set instead.
    pub fn is_broad(&self) -> bool {
        self.has_only_broad_addresses() && self.get_source_set_name().is_none()
    }

    /// Checks that the ranges are valid and that some packet can match.
    pub fn validate(&self) -> Result<(), ValueError> {
        if self.has_unknown_field {
            return Err(ValueError::new(
                "the match has a field that this release does not know",
            ));
        }
        if self.src_addr.is_some() && self.get_source_set_name().is_some() {
            return Err(ValueError::new("src_addr is both an address and a set"));
        }
        self.validate_families()?;
        self.iter_ranges()
            .try_for_each(|(field, range)| field.validate_range(range))?;
        self.validate_transport_fields()
    }

    /// Refuses an address such as `::ffff:192.0.2.1`. Dual-stack servers log an IPv4 client so, but it
    /// matches none of its packets. The whole block, which bogon lists have, is a valid IPv6 match.
    pub fn refuse_mapped_addresses(&self) -> Result<(), ValueError> {
        let block = Prefix::new(Family::V6, 0xffff << 32, 96);
        let mut prefixes = [self.dst_addr, self.src_addr].into_iter().flatten();
        match prefixes.find(|prefix| *prefix != block && block.covers(prefix)) {
            Some(prefix) => Err(ValueError::new(format!(
                "{prefix} is IPv4-mapped, so it matches no IPv4 packet; write it as IPv4, without ::ffff:"
            ))),
            None => Ok(()),
        }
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
        if !self.needs_transport() {
            return Ok(());
        }
        let later = ValueRange::exact(Fragment::Later as u32);
        let cause = if self.get_range(Field::Fragment) == Some(later) {
            "later fragment".to_owned()
        } else if self.iter_protocols().next().is_some() {
            return Ok(());
        } else if let Some(range) = self.get_range(Field::Protocol) {
            format!("packet of protocol {}", Field::Protocol.format_range(range))
        } else {
            "packet".to_owned()
        };
        let names: Vec<_> = (self.iter_ranges())
            .filter_map(|(field, _)| field.is_transport().then_some(field.name()))
            .chain(self.tcp_flags.map(|_| "tcp_flags"))
            .chain(self.get_deferred().iter_payload_fields())
            .collect();
        Err(ValueError::new(format!(
            "the match can never apply: no {cause} has {}",
            names.join(" and ")
        )))
    }
}
