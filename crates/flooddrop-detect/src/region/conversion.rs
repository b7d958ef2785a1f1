//! Converts between regions and matches.

use flooddrop_core::{Family, Field, Match, PacketHeader, TcpFlagsMatch, ValueRange, protocol};

use super::{BitPattern, MaskField, RangeField, Region};

impl Region {
    /// Converts a match. The result is exact if the match has a destination and one protocol, and
    /// a superset otherwise.
    pub(crate) fn from_match(matcher: &Match) -> Self {
        let ranges = RangeField::ALL.map(|field| {
            let range = matcher.get_range(field.to_field(false));
            range
                .or(matcher.get_range(field.to_field(true)))
                .unwrap_or(field.get_full_range())
        });
        let flags = matcher.tcp_flags.map(|flags| {
            BitPattern::new(
                u128::from(flags.value) << 120,
                u128::from(flags.mask) << 120,
            )
        });
        let patterns = [
            matcher.dst_addr.map(Into::into),
            matcher.src_addr.map(Into::into),
            flags,
        ];
        let (mut attributes, mut attribute_mask) = (0, 0);
        if let Some(family) = matcher.get_family() {
            attribute_mask |= PacketHeader::IPV6;
            attributes |= if family == Family::V6 {
                PacketHeader::IPV6
            } else {
                0
            };
        }
        if let Some(fragment) = matcher
            .get_range(Field::Fragment)
            .filter(|range| range.is_exact())
        {
            attribute_mask |= PacketHeader::FRAGMENT_MASK;
            attributes |= fragment.min.to_le_bytes()[0] & PacketHeader::FRAGMENT_MASK;
        }
        if flags.is_some() || matcher.iter_ranges().any(|(field, _)| field.is_transport()) {
            attribute_mask |= PacketHeader::NO_TRANSPORT;
        }
        Self {
            attributes,
            attribute_mask,
            ranges,
            patterns: patterns.map(Option::unwrap_or_default),
        }
    }

    /// Converts to a match, without the fields that are unconstrained or that the packets lack.
    pub(crate) fn to_match(self) -> Match {
        let protocols = self.get_range(RangeField::Protocol);
        // A range of protocols has only the fields that all protocols have, as GRE does.
        let protocol_number = u8::try_from(protocols.min)
            .ok()
            .filter(|_| protocols.is_exact());
        let template = PacketHeader {
            protocol: protocol_number.unwrap_or(protocol::GRE),
            attributes: self.attributes,
            ..PacketHeader::default()
        };
        // No packet arrives with a TTL of 0. It marks a flow record with no TTL, window, payload or
        // fragment state, and a condition on those would match no real packet.
        let is_flow_record = self.get_range(RangeField::Ttl).max == 0
            && self.get_range(RangeField::Window).max == 0
            && self.get_range(RangeField::Payload).max == 0;

        let mut matcher = Match::from_destination(self.get_destination());
        matcher.src_addr =
            Some(self.get_prefix(MaskField::Source)).filter(|prefix| prefix.length() > 0);
        let flags = self.get_pattern(MaskField::Flags);
        if template.get_tcp_flags().is_some() && flags.mask != 0 {
            matcher.tcp_flags = Some(TcpFlagsMatch {
                value: flags.value.to_be_bytes()[0],
                mask: flags.mask.to_be_bytes()[0],
            });
        }
        for range_field in RangeField::ALL {
            let field = range_field.to_field(template.has_field(Field::IcmpType));
            let range = self.get_range(range_field);
            let is_unreported = is_flow_record
                && matches!(field, Field::Ttl | Field::TcpWindow | Field::PayloadPrefix);
            if template.has_field(field) && !is_unreported {
                let range = ValueRange::new(range.min, range.max.min(field.max_value()));
                let is_constrained = range != ValueRange::new(0, field.max_value());
                matcher.set_range(field, is_constrained.then_some(range));
            }
        }
        let is_fragment_known = !self.attribute_mask & PacketHeader::FRAGMENT_MASK == 0;
        if is_fragment_known && !is_flow_record {
            matcher.set_range(
                Field::Fragment,
                Some(ValueRange::exact(template.fragment() as u32)),
            );
        }
        matcher
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn region_holds_every_header_of_a_match_with_no_family_and_several_fragment_states() {
        let mut matcher: Match = "protocol=udp".parse().unwrap();
        matcher.set_range(Field::Fragment, Some(ValueRange::new(0, 1)));
        for address in ["192.0.2.1", "2001:db8::1"] {
            for fragment in [0, 1] {
                let mut header = PacketHeader::new(address.parse().unwrap(), protocol::UDP);
                header.attributes |= fragment;
                assert!(matcher.matches(&header));
                assert!(Region::from_match(&matcher).contains(&header), "{header:?}");
            }
        }
    }
}
