//! Message framing, and every message other than a sent UPDATE (RFC 4271, section 4).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use bytes::{Buf, BufMut, TryGetError};
use flooddrop_core::Family;

use crate::notification::{ErrorCode, ProtocolError};
use crate::peer::AS_TRANS;

const MARKER: [u8; 16] = [0xff; 16];
const HEADER_BYTES: usize = 19;
/// The speaker does not offer extended messages (RFC 8654).
const MAX_MESSAGE_BYTES: usize = 4096;
const VERSION: u8 = 4;

pub(crate) mod message_type {
    pub(crate) const OPEN: u8 = 1;
    pub(crate) const UPDATE: u8 = 2;
    pub(crate) const NOTIFICATION: u8 = 3;
    pub(crate) const KEEPALIVE: u8 = 4;
    pub(crate) const ROUTE_REFRESH: u8 = 5;
}

const CAPABILITIES_PARAMETER: u8 = 2;
/// As the first parameter type, announces two-byte parameter lengths (RFC 9072).
const EXTENDED_PARAMETERS: u8 = 255;
const MULTIPROTOCOL_CAPABILITY: u8 = 1;
const ROUTE_REFRESH_CAPABILITY: u8 = 2;
const FOUR_OCTET_AS_CAPABILITY: u8 = 65;

/// An AFI and SAFI (RFC 4760) that the speaker announces routes in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AddressFamily {
    pub(crate) family: Family,
    /// FlowSpec, or else unicast.
    pub(crate) is_flowspec: bool,
}

impl AddressFamily {
    pub(crate) const IPV4_UNICAST: Self = Self {
        family: Family::V4,
        is_flowspec: false,
    };
    pub(crate) const ALL: [Self; 4] = [
        Self::IPV4_UNICAST,
        Self {
            family: Family::V6,
            is_flowspec: false,
        },
        Self {
            family: Family::V4,
            is_flowspec: true,
        },
        Self {
            family: Family::V6,
            is_flowspec: true,
        },
    ];

    pub(crate) const fn get_afi(self) -> u16 {
        match self.family {
            Family::V4 => 1,
            Family::V6 => 2,
        }
    }

    pub(crate) const fn get_safi(self) -> u8 {
        if self.is_flowspec { 133 } else { 1 }
    }

    /// Decodes an AFI, a reserved byte and a SAFI. Returns `None` for another family.
    fn decode(mut input: &[u8]) -> Result<Option<Self>, TryGetError> {
        let (afi, _, safi) = (
            input.try_get_u16()?,
            input.try_get_u8()?,
            input.try_get_u8()?,
        );
        Ok(Self::ALL
            .into_iter()
            .find(|known| (known.get_afi(), known.get_safi()) == (afi, safi)))
    }
}

/// An OPEN, with the capabilities that the speaker uses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Open {
    pub(crate) asn: u32,
    pub(crate) hold_time_s: u16,
    pub(crate) router_id: Ipv4Addr,
    pub(crate) has_four_octet_asn: bool,
    pub(crate) address_families: BTreeSet<AddressFamily>,
}

/// A received message.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Open(Open),
    /// The speaker learns no route, so it does not read the body.
    Update,
    Notification(ErrorCode),
    Keepalive,
    /// RFC 2918.
    RouteRefresh(Option<AddressFamily>),
}

impl Message {
    pub(crate) const fn get_type(&self) -> u8 {
        match self {
            Self::Open(_) => message_type::OPEN,
            Self::Update => message_type::UPDATE,
            Self::Notification(_) => message_type::NOTIFICATION,
            Self::Keepalive => message_type::KEEPALIVE,
            Self::RouteRefresh(_) => message_type::ROUTE_REFRESH,
        }
    }
}

impl From<TryGetError> for ProtocolError {
    /// Only an OPEN has fields that the check of the message's length does not cover.
    fn from(error: TryGetError) -> Self {
        let TryGetError {
            requested,
            available,
        } = error;
        Self::new(
            ErrorCode::MALFORMED_OPEN,
            format!("a field of the router's OPEN has {available} of {requested} bytes"),
        )
    }
}

/// Returns a length for a field that the encoder's own limits keep it within.
pub(crate) fn convert_length<T: TryFrom<usize>>(length: usize) -> T {
    T::try_from(length).unwrap_or_else(|_| unreachable!("length {length} exceeds its field"))
}

pub(crate) fn encode_message(message_type: u8, body: &[u8], output: &mut Vec<u8>) {
    output.extend(MARKER);
    output.put_u16(convert_length(HEADER_BYTES + body.len()));
    output.push(message_type);
    output.extend(body);
}

pub(crate) fn encode_notification(error: &ProtocolError, output: &mut Vec<u8>) {
    let body = [&[error.code.0, error.code.1], &error.data[..]].concat();
    encode_message(message_type::NOTIFICATION, &body, output);
}

impl Open {
    /// Offers no graceful restart, so that a router drops the routes when the session ends.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let mut capabilities = vec![ROUTE_REFRESH_CAPABILITY, 0];
        for address_family in &self.address_families {
            capabilities.extend([MULTIPROTOCOL_CAPABILITY, 4]);
            capabilities.put_u16(address_family.get_afi());
            capabilities.extend([0, address_family.get_safi()]);
        }
        if self.has_four_octet_asn {
            capabilities.extend([FOUR_OCTET_AS_CAPABILITY, 4]);
            capabilities.put_u32(self.asn);
        }
        let mut body = vec![VERSION];
        body.put_u16(u16::try_from(self.asn).unwrap_or(AS_TRANS));
        body.put_u16(self.hold_time_s);
        body.extend(self.router_id.octets());
        body.push(convert_length(capabilities.len() + 2));
        body.extend([CAPABILITIES_PARAMETER, convert_length(capabilities.len())]);
        body.extend(capabilities);
        encode_message(message_type::OPEN, &body, output);
    }

    fn decode(mut body: &[u8]) -> Result<Self, ProtocolError> {
        let version = body.try_get_u8()?;
        if version != VERSION {
            let description = format!("the router speaks BGP version {version}, not {VERSION}");
            return Err(
                ProtocolError::new(ErrorCode::UNSUPPORTED_VERSION, description)
                    .with_data(&[0, VERSION]),
            );
        }
        let mut open = Self {
            asn: body.try_get_u16()?.into(),
            hold_time_s: body.try_get_u16()?,
            router_id: body.try_get_u32()?.into(),
            has_four_octet_asn: false,
            address_families: BTreeSet::new(),
        };
        let mut has_multiprotocol = false;
        for mut capabilities in split_capability_parameters(body)? {
            while let Ok(code) = capabilities.try_get_u8() {
                let mut value = take_field(&mut capabilities, 1)?;
                match code {
                    MULTIPROTOCOL_CAPABILITY => {
                        has_multiprotocol = true;
                        open.address_families.extend(AddressFamily::decode(value)?);
                    }
                    FOUR_OCTET_AS_CAPABILITY => {
                        open.asn = value.try_get_u32()?;
                        open.has_four_octet_asn = true;
                    }
                    _ => {}
                }
            }
        }
        if !has_multiprotocol {
            open.address_families.insert(AddressFamily::IPV4_UNICAST);
        }
        Ok(open)
    }
}

/// Removes a length of `length_bytes` bytes from `input`, and returns the field that follows it.
fn take_field<'a>(input: &mut &'a [u8], length_bytes: usize) -> Result<&'a [u8], TryGetError> {
    let requested = usize::try_from(input.try_get_uint(length_bytes)?).unwrap_or(usize::MAX);
    let available = input.len();
    input.split_off(..requested).ok_or(TryGetError {
        requested,
        available,
    })
}

/// Returns the value of each optional parameter. `input` starts at the parameters' length.
fn split_capability_parameters(mut input: &[u8]) -> Result<Vec<&[u8]>, ProtocolError> {
    let mut length_bytes = 1;
    if let [1..=u8::MAX, EXTENDED_PARAMETERS, extended @ ..] = input {
        (input, length_bytes) = (extended, 2);
    }
    let mut parameters = take_field(&mut input, length_bytes)?;
    if !input.is_empty() {
        let description = format!(
            "the router's OPEN has {} bytes after its parameters",
            input.len()
        );
        return Err(ProtocolError::new(ErrorCode::MALFORMED_OPEN, description));
    }
    let mut values = Vec::new();
    while let Ok(parameter_type) = parameters.try_get_u8() {
        if parameter_type != CAPABILITIES_PARAMETER {
            let description =
                format!("the router's OPEN has the unknown parameter {parameter_type}");
            return Err(ProtocolError::new(
                ErrorCode::UNSUPPORTED_PARAMETER,
                description,
            ));
        }
        values.push(take_field(&mut parameters, length_bytes)?);
    }
    Ok(values)
}

/// Removes the first message from `input`. Returns `None` if it is incomplete.
pub(crate) fn decode_message(input: &mut &[u8]) -> Result<Option<Message>, ProtocolError> {
    let Some(&[ref marker @ .., length_high, length_low, type_code]) =
        input.first_chunk::<HEADER_BYTES>()
    else {
        return Ok(None);
    };
    if *marker != MARKER {
        let description = "the router sent a message without the BGP marker";
        return Err(ProtocolError::new(ErrorCode::NOT_SYNCHRONIZED, description));
    }
    // RFC 4271, section 6.1.
    let valid_lengths = match type_code {
        message_type::OPEN => 29..=MAX_MESSAGE_BYTES,
        message_type::UPDATE | message_type::ROUTE_REFRESH => 23..=MAX_MESSAGE_BYTES,
        message_type::NOTIFICATION => 21..=MAX_MESSAGE_BYTES,
        message_type::KEEPALIVE => HEADER_BYTES..=HEADER_BYTES,
        _ => {
            let description = format!("the router sent the unknown message type {type_code}");
            return Err(ProtocolError::new(ErrorCode::BAD_MESSAGE_TYPE, description)
                .with_data(&[type_code]));
        }
    };
    let length = usize::from(u16::from_be_bytes([length_high, length_low]));
    if !valid_lengths.contains(&length) {
        let description =
            format!("the router sent a message of type {type_code} and length {length}");
        return Err(
            ProtocolError::new(ErrorCode::BAD_MESSAGE_LENGTH, description)
                .with_data(&[length_high, length_low]),
        );
    }
    let Some(message) = input.split_off(..length) else {
        return Ok(None);
    };
    let body = &message[HEADER_BYTES..];
    Ok(Some(match type_code {
        message_type::OPEN => Message::Open(Open::decode(body)?),
        message_type::UPDATE => Message::Update,
        message_type::NOTIFICATION => Message::Notification(ErrorCode(body[0], body[1])),
        message_type::ROUTE_REFRESH => Message::RouteRefresh(AddressFamily::decode(body)?),
        _ => Message::Keepalive,
    }))
}
