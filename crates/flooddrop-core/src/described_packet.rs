//! A packet that an operator describes, to ask what the rules do with it.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::match_format::deserialize_fields;
use crate::{DeferredConditions, Field, Match, PacketHeader, ValueError};

/// A header, with the payload that its fields `dns_name` and `payload` describe: a query for that
/// name, or zeros, with those bytes at their offset. Without either, the payload is unavailable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DescribedPacket {
    /// The header. Its payload prefix is that of a described payload.
    pub header: PacketHeader,
    /// Boxed, because a request has up to millions of packets without one.
    payload: Option<Box<(DeferredConditions, Vec<u8>)>>,
}

impl DescribedPacket {
    /// Returns the available start of the transport payload.
    pub fn get_payload(&self) -> &[u8] {
        self.payload.as_ref().map_or(&[], |payload| &payload.1)
    }
}

impl TryFrom<Match> for DescribedPacket {
    type Error = ValueError;

    fn try_from(mut fields: Match) -> Result<Self, ValueError> {
        let description = fields.replace_deferred(DeferredConditions::NONE);
        let mut header = PacketHeader::try_from(&fields)?;
        if description.source_set.is_some() {
            return Err(ValueError::new(
                "src_addr of a packet must be one address, not a set",
            ));
        }
        if description.is_empty() {
            return Ok(Self {
                header,
                payload: None,
            });
        }
        if !description.admits_protocol(header.protocol) {
            return Err(ValueError::new(
                "a packet with dns_name needs protocol udp or tcp",
            ));
        }
        let mut bytes = (description.dns_name.as_ref())
            .map_or_else(Vec::new, |name| name.build_query(header.protocol));
        let mut write_bytes = |offset: usize, value: &[u8]| {
            bytes.resize(bytes.len().max(offset + value.len()), 0);
            bytes[offset..][..value.len()].copy_from_slice(value);
        };
        if fields.get_range(Field::PayloadPrefix).is_some() {
            write_bytes(0, &header.payload_prefix.to_be_bytes());
        }
        if let Some(payload) = description.payload {
            if !payload.is_exact() {
                return Err(ValueError::new("payload of a packet must have no mask"));
            }
            write_bytes(payload.offset(), payload.value());
        }
        let prefix = std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0));
        header.set_value(Field::PayloadPrefix, u32::from_be_bytes(prefix));
        Ok(Self {
            header,
            payload: Some(Box::new((description, bytes))),
        })
    }
}

impl Serialize for DescribedPacket {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = Match::from_header(&self.header);
        if let Some(payload) = &self.payload {
            fields.replace_deferred(payload.0.clone());
        }
        fields.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for DescribedPacket {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserialize_fields(deserializer)?
        } else {
            Match::deserialize(deserializer)?
        }
        .try_into()
        .map_err(Error::custom)
    }
}
