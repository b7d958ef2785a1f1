//! Text and binary forms of a packet header.
//!
//! The text form is that of a [`Match`] whose values are all constants. An omitted field is zero.

use std::fmt;
use std::net::IpAddr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::match_format::deserialize_fields;
use crate::{Family, Field, Match, PacketHeader, Prefix, ValueError};

impl TryFrom<&Match> for PacketHeader {
    type Error = ValueError;

    /// Builds the header that has the constants of `fields`. Fields that such a packet lacks,
    /// like the port of a later fragment, are ignored.
    fn try_from(fields: &Match) -> Result<Self, ValueError> {
        let require_constant = |name: &str, is_constant: bool| {
            is_constant.then_some(()).ok_or_else(|| {
                ValueError::new(format!(
                    "{name} of a packet must be one value, not a range, prefix, set or mask"
                ))
            })
        };
        let get_bits = |name: &str, prefix: Option<Prefix>| {
            prefix.map_or(Ok(0), |prefix| {
                require_constant(name, prefix.length() == prefix.family().bit_count())
                    .map(|()| prefix.bits())
            })
        };
        fields.validate_families()?;
        if let Some(name) = fields.get_deferred().find_name() {
            return Err(ValueError::new(format!(
                "{name} is not a field of a header"
            )));
        }
        let family = fields.get_family().unwrap_or(Family::V4);
        let mut header = Self::new(
            family.build_address(get_bits("dst_addr", fields.dst_addr)?),
            0,
        );
        header.src_addr = get_bits("src_addr", fields.src_addr)?;
        for (field, range) in fields.iter_ranges() {
            require_constant(field.name(), range.is_exact())?;
            header.set_value(field, range.min);
        }
        if let Some(flags) = fields.tcp_flags {
            require_constant("tcp_flags", flags.mask == u8::MAX)?;
            header.tcp_flags = flags.value;
        }
        if let Some(states) = fields.connection {
            require_constant("connection", states.iter_states().count() == 1)?;
            header.set_connection(states.iter_states().next().unwrap_or_default());
        }
        header.normalize();
        Ok(header)
    }
}

// `try_from` relies on the protocol being set before the fields that depend on it.
const _: () = assert!(Field::Protocol as u8 == 0);

impl fmt::Display for PacketHeader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Match::from_header(self).fmt(formatter)
    }
}

impl fmt::Debug for PacketHeader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PacketHeader({self})")
    }
}

type BinaryHeader = ([IpAddr; 2], [u16; 4], u32, [u8; 4]);

impl Serialize for PacketHeader {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Match::from_header(self).serialize(serializer);
        }
        let binary: BinaryHeader = (
            [self.destination(), self.source()],
            [self.src_port, self.dst_port, self.length, self.tcp_window],
            self.payload_prefix,
            [self.protocol, self.ttl, self.tcp_flags, self.attributes],
        );
        binary.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PacketHeader {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::try_from(&deserialize_fields(deserializer)?).map_err(Error::custom);
        }
        let (
            addresses,
            [src_port, dst_port, length, tcp_window],
            payload_prefix,
            [protocol, ttl, tcp_flags, attributes],
        ) = BinaryHeader::deserialize(deserializer)?;
        let [dst_addr, src_addr] = addresses.map(|address| Family::split_address(address).1);
        let mut header = Self {
            dst_addr,
            src_addr,
            src_port,
            dst_port,
            length,
            tcp_window,
            payload_prefix,
            protocol,
            ttl,
            tcp_flags,
            attributes,
        };
        header.normalize();
        Ok(header)
    }
}
