//! The numeric header fields, which rules match by range.

use serde::{Deserialize, Serialize};

use crate::ValueError;

/// IP protocol numbers.
pub mod protocol {
    /// ICMP for IPv4.
    pub const ICMP: u8 = 1;
    /// TCP.
    pub const TCP: u8 = 6;
    /// UDP.
    pub const UDP: u8 = 17;
    /// Generic routing encapsulation.
    pub const GRE: u8 = 47;
    /// Encapsulating security payload.
    pub const ESP: u8 = 50;
    /// ICMP for IPv6.
    pub const ICMPV6: u8 = 58;
}

/// A numeric header field. Addresses and TCP flags are matched by prefix and mask instead.
///
/// The discriminants are tags in the binary format: append, never renumber.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Field {
    /// The IP protocol, after any IPv6 extension headers.
    Protocol,
    /// The TCP or UDP source port.
    SrcPort,
    /// The TCP or UDP destination port.
    DstPort,
    /// The IP packet length in bytes, IP header included.
    Length,
    /// The TTL or hop limit.
    Ttl,
    /// The TCP window.
    TcpWindow,
    /// The ICMP type.
    IcmpType,
    /// The ICMP code.
    IcmpCode,
    /// The [`Fragment`](crate::Fragment) state. A rule matches one value of it, not a range.
    Fragment,
    /// The first 4 bytes of the transport payload, big-endian and zero-padded.
    PayloadPrefix,
}

impl Field {
    /// The number of fields.
    pub const COUNT: usize = 10;

    /// Every field, in discriminant order.
    pub const ALL: [Self; Self::COUNT] = [
        Self::Protocol,
        Self::SrcPort,
        Self::DstPort,
        Self::Length,
        Self::Ttl,
        Self::TcpWindow,
        Self::IcmpType,
        Self::IcmpCode,
        Self::Fragment,
        Self::PayloadPrefix,
    ];

    /// Returns the name used in files and in the API.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Protocol => "protocol",
            Self::SrcPort => "src_port",
            Self::DstPort => "dst_port",
            Self::Length => "length",
            Self::Ttl => "ttl",
            Self::TcpWindow => "tcp_window",
            Self::IcmpType => "icmp_type",
            Self::IcmpCode => "icmp_code",
            Self::Fragment => "fragment",
            Self::PayloadPrefix => "payload_prefix",
        }
    }

    /// Returns the field called `name`.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|field| field.name() == name)
    }

    /// Returns the largest value of the field.
    pub const fn max_value(self) -> u32 {
        match self {
            Self::Fragment => 2,
            Self::Protocol | Self::Ttl | Self::IcmpType | Self::IcmpCode => 0xff,
            Self::SrcPort | Self::DstPort | Self::Length | Self::TcpWindow => 0xffff,
            Self::PayloadPrefix => u32::MAX,
        }
    }

    /// Returns whether the field lies beyond the IP header, so that a later fragment lacks it.
    #[inline]
    pub const fn is_transport(self) -> bool {
        !matches!(
            self,
            Self::Protocol | Self::Length | Self::Ttl | Self::Fragment
        )
    }

    /// Returns whether packets of the IP protocol `number` have this field.
    #[inline]
    pub const fn exists_in_protocol(self, number: u8) -> bool {
        match self {
            Self::SrcPort | Self::DstPort => matches!(number, protocol::TCP | protocol::UDP),
            Self::TcpWindow => number == protocol::TCP,
            Self::IcmpType | Self::IcmpCode => matches!(number, protocol::ICMP | protocol::ICMPV6),
            _ => true,
        }
    }

    const fn get_value_names(self) -> &'static [(&'static str, u8)] {
        match self {
            Self::Protocol => &[
                ("tcp", protocol::TCP),
                ("udp", protocol::UDP),
                ("icmp", protocol::ICMP),
                ("icmpv6", protocol::ICMPV6),
                ("gre", protocol::GRE),
                ("esp", protocol::ESP),
            ],
            Self::Fragment => &[("none", 0), ("first", 1), ("later", 2)],
            _ => &[],
        }
    }

    /// Parses one value: a name such as `tcp`, a decimal number, or a hexadecimal one after `0x`.
    pub fn parse_value(self, text: &str) -> Result<u32, ValueError> {
        let text = text.trim();
        let names = self.get_value_names();
        if let Some((_, value)) = names
            .iter()
            .find(|(name, _)| name.eq_ignore_ascii_case(text))
        {
            return Ok(u32::from(*value));
        }
        let number = match text.strip_prefix("0x").or_else(|| text.strip_prefix("0X")) {
            Some(digits) => u32::from_str_radix(digits, 16),
            None => text.parse(),
        };
        number
            .ok()
            .filter(|value| *value <= self.max_value())
            .ok_or_else(|| {
                let numbers = format!("an integer from 0 to {}", self.max_value());
                let choices: Vec<_> = names
                    .iter()
                    .map(|(name, _)| *name)
                    .chain([&*numbers])
                    .collect();
                ValueError::new(format!(
                    "{} {text:?} is invalid: expected {}",
                    self.name(),
                    choices.join(" or ")
                ))
            })
    }

    /// Parses one value, or an inclusive range `MIN-MAX`.
    pub fn parse_range(self, text: &str) -> Result<ValueRange, ValueError> {
        let bounds = text.split_once('-').filter(|(min, _)| !min.is_empty());
        let Some((min, max)) = bounds else {
            return self.parse_value(text).map(ValueRange::exact);
        };
        let range = ValueRange::new(self.parse_value(min)?, self.parse_value(max)?);
        self.validate_range(range)?;
        Ok(range)
    }

    pub(crate) fn validate_range(self, range: ValueRange) -> Result<(), ValueError> {
        let cause = if range.min > range.max {
            "its start is above its end"
        } else if range.max > self.max_value() {
            "it exceeds the field's largest value"
        } else if self == Self::Fragment && !range.is_exact() {
            "expected none, first or later"
        } else {
            return Ok(());
        };
        Err(ValueError::new(format!(
            "{} range \"{}-{}\" is invalid: {cause}",
            self.name(),
            range.min,
            range.max
        )))
    }

    /// Formats a range in the form that [`Field::parse_range`] reads.
    pub fn format_range(self, range: ValueRange) -> String {
        if !range.is_exact() {
            return format!("{}-{}", range.min, range.max);
        }
        self.get_value_names()
            .iter()
            .find(|(_, value)| u32::from(*value) == range.min)
            .map_or_else(|| range.min.to_string(), |(name, _)| (*name).to_owned())
    }
}

/// An inclusive range of a field's values.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ValueRange {
    /// The smallest value.
    pub min: u32,
    /// The largest value.
    pub max: u32,
}

impl ValueRange {
    /// Creates the range `min..=max`.
    pub const fn new(min: u32, max: u32) -> Self {
        Self { min, max }
    }

    /// Creates the range that holds only `value`.
    pub const fn exact(value: u32) -> Self {
        Self::new(value, value)
    }

    /// Returns whether the range holds one value.
    pub const fn is_exact(self) -> bool {
        self.min == self.max
    }

    /// Returns whether `value` is in the range.
    #[inline]
    pub const fn contains(self, value: u32) -> bool {
        self.min <= value && value <= self.max
    }

    /// Returns whether all of `other` is in the range.
    pub const fn covers(self, other: Self) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    /// Returns whether the ranges share a value.
    pub const fn overlaps(self, other: Self) -> bool {
        self.min <= other.max && other.min <= self.max
    }
}
