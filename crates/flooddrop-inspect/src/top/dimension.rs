//! What a table groups packets by.

use std::net::IpAddr;
use std::str::FromStr;

use flooddrop_core::tcp_flags::format_flags;
use flooddrop_core::{Connection, Family, Field, PacketHeader, Prefix, ValueError, ValueRange};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::dns::DnsName;

/// The longest prefixes that are routed on the Internet.
const IPV4_PREFIX_LENGTH: u8 = 24;
const IPV6_PREFIX_LENGTH: u8 = 48;

/// One column of a key. It serializes as its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "&'static str")]
pub enum Dimension {
    /// The destination address.
    Destination,
    /// The source address.
    Source,
    /// The source's /24, or /48 for IPv6.
    SourcePrefix,
    /// A numeric field.
    Field(Field),
    /// The TCP flags.
    TcpFlags,
    /// The connection state.
    Connection,
    /// The name in a DNS question, or a suffix that stands for many light names.
    DnsName,
}

/// A packet's value in one [`Dimension`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum KeyValue {
    /// The packet lacks the field, or its sample does not show it.
    Absent,
    /// A numeric field, the TCP flags, or the index of a connection state.
    Number(u32),
    /// An address.
    Address(IpAddr),
    /// A source prefix.
    Prefix(Prefix),
    /// A DNS name.
    Name(DnsName),
}

impl Dimension {
    fn iter_all() -> impl Iterator<Item = Self> {
        [Self::Destination, Self::Source, Self::SourcePrefix]
            .into_iter()
            .chain(Field::ALL.map(Self::Field))
            .chain([Self::TcpFlags, Self::Connection, Self::DnsName])
    }

    /// Returns the name in the API and on the command line.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Destination => "dst_addr",
            Self::Source => "src_addr",
            Self::SourcePrefix => "src_prefix",
            Self::Field(field) => field.name(),
            Self::TcpFlags => "tcp_flags",
            Self::Connection => "connection",
            Self::DnsName => "dns_name",
        }
    }

    pub(super) fn read_value(self, header: &PacketHeader, name: Option<&DnsName>) -> KeyValue {
        let value = match self {
            Self::Destination => Some(KeyValue::Address(header.destination())),
            Self::Source => Some(KeyValue::Address(header.source())),
            Self::SourcePrefix => {
                let length = match header.family() {
                    Family::V4 => IPV4_PREFIX_LENGTH,
                    Family::V6 => IPV6_PREFIX_LENGTH,
                };
                Some(KeyValue::Prefix(
                    Prefix::from(header.source()).truncate(length),
                ))
            }
            Self::Field(field) => (header.get_value(field))
                .filter(|_| !header.is_unknown(field))
                .map(KeyValue::Number),
            Self::TcpFlags => (header.get_tcp_flags())
                .filter(|_| !header.has_unknown_tcp_flags())
                .map(|flags| KeyValue::Number(flags.into())),
            Self::Connection => Some(KeyValue::Number(header.connection() as u32)),
            Self::DnsName => name.cloned().map(KeyValue::Name),
        };
        value.unwrap_or(KeyValue::Absent)
    }

    /// Returns `value` in the form that a match has.
    pub fn convert_to_json(self, value: &KeyValue) -> Value {
        match (self, value) {
            (_, KeyValue::Absent) => Value::Null,
            (_, KeyValue::Address(address)) => address.to_string().into(),
            (_, KeyValue::Prefix(prefix)) => prefix.to_string().into(),
            (_, KeyValue::Name(name)) => name.to_string().into(),
            (Self::Field(field), &KeyValue::Number(number)) if field != Field::PayloadPrefix => {
                let text = field.format_range(ValueRange::exact(number));
                text.parse::<u32>().map_or(text.into(), Value::from)
            }
            (Self::TcpFlags, KeyValue::Number(flags)) => {
                format_flags(flags.to_le_bytes()[0]).into()
            }
            (Self::Connection, &KeyValue::Number(index)) => {
                let state = Connection::ALL.get(index as usize);
                state.map(|state| state.name()).into()
            }
            (_, &KeyValue::Number(number)) => number.into(),
        }
    }
}

impl FromStr for Dimension {
    type Err = ValueError;

    fn from_str(name: &str) -> Result<Self, ValueError> {
        Self::iter_all()
            .find(|dimension| dimension.name() == name)
            .ok_or_else(|| {
                let names: Vec<_> = Self::iter_all().map(Self::name).collect();
                ValueError::new(format!(
                    "cannot group by {name:?}, expected one of {}",
                    names.join(", ")
                ))
            })
    }
}

impl TryFrom<String> for Dimension {
    type Error = ValueError;

    fn try_from(name: String) -> Result<Self, ValueError> {
        name.parse()
    }
}

impl From<Dimension> for &'static str {
    fn from(dimension: Dimension) -> Self {
        dimension.name()
    }
}
