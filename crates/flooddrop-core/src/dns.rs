//! The question of a DNS message, and the condition on its name.

use std::fmt::{self, Write};
use std::str::FromStr;

use domain::base::iana::Opcode;
use domain::base::{Message, Name};
use domain::dep::octseq::{Array, Parser};

use crate::{PacketHeader, ValueError, protocol};

/// The port of DNS over UDP and TCP.
pub const DNS_PORT: u16 = 53;
/// Over TCP, its length precedes each message (RFC 1035, 4.2.2).
pub const TCP_LENGTH_BYTES: usize = 2;
/// The header that precedes the question (RFC 1035, 4.1.1).
pub const HEADER_BYTES: usize = 12;
/// The longest name in its wire form (RFC 1035, 2.3.4).
pub const MAX_NAME_BYTES: usize = 255;
/// The longest label.
pub const MAX_LABEL_BYTES: usize = 63;
/// The type and the class, which follow the name of a question.
pub const QUESTION_TRAILER_BYTES: usize = 4;

/// The question of a query, or its copy in a response.
#[derive(Clone, Copy, Debug)]
pub struct DnsQuestion<'a> {
    name: &'a Name<[u8]>,
    /// Whether the message is a response.
    pub is_response: bool,
}

impl<'a> DnsQuestion<'a> {
    /// Reads the transport `payload` of the packet with `header`: a UDP datagram on any port, or a
    /// TCP segment on port 53 that starts a message. The payload may be cut off after the question.
    /// Returns `None` unless it is a standard query with one question, or the response to one.
    ///
    /// A compression pointer refers to an earlier name (RFC 1035, 4.1.4), so a question has none.
    pub fn from_packet(header: &PacketHeader, payload: &'a [u8]) -> Option<Self> {
        let bytes = match header.protocol {
            protocol::UDP => payload,
            protocol::TCP if [header.src_port, header.dst_port].contains(&DNS_PORT) => {
                payload.get(TCP_LENGTH_BYTES..)?
            }
            _ => return None,
        };
        let message = Message::from_slice(bytes).ok()?;
        if message.header().opcode() != Opcode::QUERY || message.header_counts().qdcount() != 1 {
            return None;
        }
        let mut parser = Parser::from_ref(&bytes[HEADER_BYTES..]);
        let name = Name::parse(&mut parser).ok()?.into_octets();
        parser.check_len(QUESTION_TRAILER_BYTES).ok()?;
        Some(Self {
            name: Name::from_slice(name).ok()?,
            is_response: message.header().qr(),
        })
    }

    /// Returns the labels of the name as they were sent, without the root.
    pub fn iter_labels(&self) -> impl DoubleEndedIterator<Item = &'a [u8]> + use<'a> {
        iter_labels(self.name)
    }

    /// Returns the wire form of the last `label_count` labels, if the name has that many.
    pub fn get_suffix(&self, label_count: usize) -> Option<&'a [u8]> {
        let skipped_count = (self.name.label_count() - 1).checked_sub(label_count)?;
        let skipped = self.iter_labels().take(skipped_count);
        (self.name.as_slice()).get(skipped.map(|label| label.len() + 1).sum()..)
    }
}

fn iter_labels(name: &Name<[u8]>) -> impl DoubleEndedIterator<Item = &[u8]> {
    let labels = name.iter().filter(|label| !label.is_root());
    labels.map(domain::base::name::Label::as_slice)
}

/// Returns whether the labels of `name` end with those of `suffix`, in any letter case.
fn has_suffix(name: &Name<[u8]>, suffix: &[u8]) -> bool {
    // No length of a label is a letter.
    (name.len().checked_sub(suffix.len())).is_some_and(|start| {
        name.as_slice()[start..].eq_ignore_ascii_case(suffix) && name.is_label_start(start)
    })
}

/// The queries for one name and its subdomains, in any letter case.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DnsSuffix(Box<[u8]>);

impl DnsSuffix {
    /// Reads the wire form of a name.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ValueError> {
        Name::from_slice(bytes)
            .map(|_| Self(bytes.to_ascii_lowercase().into()))
            .map_err(|error| ValueError::new(format!("dns_name is invalid: {error}")))
    }

    /// Returns the wire form in lower case, which ends with the empty label.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the number of labels, without the root.
    pub fn count_labels(&self) -> usize {
        Name::from_slice(&self.0).map_or(0, |name| name.label_count() - 1)
    }

    /// Returns whether every query matches.
    pub fn is_root(&self) -> bool {
        self.0.len() == 1
    }

    /// Returns whether `question` is that of a query for this name or a subdomain.
    pub fn matches(&self, question: DnsQuestion<'_>) -> bool {
        !question.is_response && has_suffix(question.name, &self.0)
    }

    /// Returns whether `other` is this name or a subdomain.
    pub fn covers(&self, other: &Self) -> bool {
        Name::from_slice(&other.0).is_ok_and(|name| has_suffix(name, &self.0))
    }

    /// Returns the transport payload of a query for the address of this name.
    pub fn build_query(&self, protocol_number: u8) -> Vec<u8> {
        const HEADER: [u8; HEADER_BYTES] = [0, 0, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0];
        let query = [&HEADER[..], &self.0, &[0, 1, 0, 1]].concat();
        match u16::try_from(query.len()) {
            Ok(length) if protocol_number == protocol::TCP => {
                [&length.to_be_bytes()[..], &query].concat()
            }
            _ => query,
        }
    }
}

impl FromStr for DnsSuffix {
    type Err = ValueError;

    /// Parses the form of zone files. The final dot is optional.
    fn from_str(text: &str) -> Result<Self, ValueError> {
        let cause = if text.starts_with("*.") || text == "*" {
            "omit the wildcard, because a name matches its subdomains too".to_owned()
        } else if text.contains("://") || text.rsplit('.').take(1).any(|it| it.contains(':')) {
            "give only the name, without a scheme or a port".to_owned()
        } else if !text.is_ascii() {
            "write an internationalized name in its xn-- form".to_owned()
        } else {
            match text.parse::<Name<Array<MAX_NAME_BYTES>>>() {
                Ok(name) => return Self::from_bytes(name.as_slice()),
                Err(_) if text.is_empty() => "it is empty".to_owned(),
                Err(error) => error.to_string(),
            }
        };
        let text = &text[..text.floor_char_boundary(MAX_NAME_BYTES)];
        Err(ValueError::new(format!(
            "dns_name {text:?} is invalid: {cause}"
        )))
    }
}

/// Any byte but a letter, a digit, `-` and `_` is `\DDD`, so that none separates a match's terms.
impl fmt::Display for DnsSuffix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_root() {
            return formatter.write_char('.');
        }
        let name = Name::from_slice(&self.0).map_err(|_| fmt::Error)?;
        for (index, label) in iter_labels(name).enumerate() {
            formatter.write_str(if index == 0 { "" } else { "." })?;
            for &byte in label {
                if byte.is_ascii_alphanumeric() || b"-_".contains(&byte) {
                    formatter.write_char(byte.into())?;
                } else {
                    write!(formatter, "\\{byte:03}")?;
                }
            }
        }
        Ok(())
    }
}
