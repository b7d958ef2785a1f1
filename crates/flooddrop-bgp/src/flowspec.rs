//! A FlowSpec match, its meaning, and its encoding as an NLRI (RFC 8955, RFC 8956).

use std::collections::BTreeMap;
use std::fmt;

use flooddrop_core::{
    Family, Field, Fragment, PacketHeader, Prefix, TcpFlagsMatch, ValueRange, protocol,
};

use crate::RouteError;
use crate::message::convert_length;

/// The numeric fields that FlowSpec can match.
pub const FLOWSPEC_FIELDS: [Field; 7] = [
    Field::Protocol,
    Field::DstPort,
    Field::SrcPort,
    Field::IcmpType,
    Field::IcmpCode,
    Field::Length,
    Field::Fragment,
];

/// The most terms in one component. FRR has room for five: 8.4.4 writes a sixth past its array, and
/// resets the session at a seventh. This also keeps an NLRI below the 240 bytes from which its
/// length takes two bytes (RFC 8955, section 4.1), which some implementations get wrong.
pub(crate) const MAX_TERM_COUNT: usize = 5;

/// Component types (RFC 8955, section 4.2.2).
mod component {
    pub(super) const DESTINATION: u8 = 1;
    pub(super) const SOURCE: u8 = 2;
    pub(super) const PROTOCOL: u8 = 3;
    pub(super) const DESTINATION_PORT: u8 = 5;
    pub(super) const SOURCE_PORT: u8 = 6;
    pub(super) const ICMP_TYPE: u8 = 7;
    pub(super) const ICMP_CODE: u8 = 8;
    pub(super) const TCP_FLAGS: u8 = 9;
    pub(super) const PACKET_LENGTH: u8 = 10;
    pub(super) const FRAGMENT: u8 = 12;
}

/// Bits of the numeric and bitmask operators (RFC 8955, section 4.2.1).
mod operator {
    pub(super) const END_OF_LIST: u8 = 0x80;
    pub(super) const AND: u8 = 0x40;
    pub(super) const TWO_BYTE_VALUE: u8 = 0x10;
    pub(super) const EQUAL: u8 = 0x01;
    pub(super) const GREATER_OR_EQUAL: u8 = 0x03;
    pub(super) const LESS_OR_EQUAL: u8 = 0x05;
    pub(super) const ALL_BITS_SET: u8 = 0x01;
    pub(super) const NO_BIT_SET: u8 = 0x02;
}

/// Bits of the fragment component (RFC 8955, section 4.2.2.12).
const IS_FRAGMENT: u32 = 0x02;
const FIRST_FRAGMENT: u32 = 0x04;

/// An operator and its value.
type Term = (u8, u32);

/// The packets that a FlowSpec route matches: those that meet every condition.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FlowSpecMatch {
    /// The destination, which also sets the route's family.
    pub dst_addr: Prefix,
    /// The source.
    pub src_addr: Option<Prefix>,
    /// For each of [`FLOWSPEC_FIELDS`] that is matched, its ascending, disjoint ranges. An empty
    /// list is an error, not a wildcard.
    pub ranges: BTreeMap<Field, Vec<ValueRange>>,
    /// Alternatives, of which one must match. An empty list is an error.
    pub tcp_flags: Option<Vec<TcpFlagsMatch>>,
}

impl FlowSpecMatch {
    /// Matches every packet to `dst_addr`.
    pub const fn new(dst_addr: Prefix) -> Self {
        Self {
            dst_addr,
            src_addr: None,
            ranges: BTreeMap::new(),
            tcp_flags: None,
        }
    }

    /// Returns whether a router that follows the RFCs applies the route to `header`. A condition
    /// on ports, ICMP or TCP flags matches neither another protocol nor a later fragment.
    pub fn matches(&self, header: &PacketHeader) -> bool {
        let family = header.family();
        let icmp_protocol = match family {
            Family::V4 => protocol::ICMP,
            Family::V6 => protocol::ICMPV6,
        };
        self.dst_addr.contains(family, header.dst_addr)
            && self
                .src_addr
                .is_none_or(|prefix| prefix.contains(family, header.src_addr))
            && self.ranges.iter().all(|(&field, ranges)| {
                let is_icmp_field = matches!(field, Field::IcmpType | Field::IcmpCode);
                (!is_icmp_field || header.protocol == icmp_protocol)
                    && header
                        .get_value(field)
                        .is_some_and(|value| ranges.iter().any(|range| range.contains(value)))
            })
            && self.tcp_flags.as_ref().is_none_or(|alternatives| {
                header.get_tcp_flags().is_some_and(|flags| {
                    alternatives.iter().any(|expected| expected.matches(flags))
                })
            })
    }

    /// Returns the NLRI, with its length. Use it to check that a route can be announced.
    pub fn encode_nlri(&self) -> Result<Vec<u8>, RouteError> {
        let mut body = Vec::new();
        encode_prefix(component::DESTINATION, self.dst_addr, &mut body);
        if let Some(source) = self.src_addr {
            if source.family() != self.dst_addr.family() {
                return Err(RouteError::SourceFamily(source));
            }
            if source.length() > 0 {
                encode_prefix(component::SOURCE, source, &mut body);
            }
        }
        // An NLRI lists its components in ascending order of type.
        let mut components = BTreeMap::new();
        for (&field, ranges) in &self.ranges {
            let component_type = get_component_type(field)?;
            validate_ranges(field, ranges)?;
            components.insert(
                component_type,
                (field.name(), build_range_terms(field, ranges)),
            );
        }
        if let Some(alternatives) = &self.tcp_flags {
            validate_flags(alternatives)?;
            components.insert(
                component::TCP_FLAGS,
                ("tcp_flags", build_flag_terms(alternatives)),
            );
        }
        for (component_type, (name, terms)) in components {
            if terms.len() > MAX_TERM_COUNT {
                return Err(RouteError::TooManyTerms(name, terms.len()));
            }
            encode_terms(component_type, &terms, &mut body);
        }
        Ok([&[convert_length(body.len())], &body[..]].concat())
    }

    /// Returns matches that together match the same packets, and of which none has
    /// [`RouteError::TooManyTerms`]. Their number is a product over the conditions, so take only as
    /// many as the route cap allows.
    pub fn split_conditions(&self) -> impl Iterator<Item = Self> {
        let first = Self {
            src_addr: self.src_addr,
            ..Self::new(self.dst_addr)
        };
        let mut parts: Box<dyn Iterator<Item = Self>> = Box::new(std::iter::once(first));
        for (&field, ranges) in &self.ranges {
            let chunks = split_alternatives(ranges, |chunk| build_range_terms(field, chunk));
            parts = Box::new(parts.flat_map(move |part| {
                chunks.clone().into_iter().map(move |chunk| {
                    let mut part = part.clone();
                    part.ranges.insert(field, chunk.to_vec());
                    part
                })
            }));
        }
        if let Some(alternatives) = &self.tcp_flags {
            let chunks = split_alternatives(alternatives, build_flag_terms);
            parts = Box::new(parts.flat_map(move |part| {
                chunks.clone().into_iter().map(move |chunk| Self {
                    tcp_flags: Some(chunk.to_vec()),
                    ..part.clone()
                })
            }));
        }
        parts
    }
}

/// Splits `alternatives` into the longest chunks that have at most [`MAX_TERM_COUNT`] terms.
fn split_alternatives<T>(
    mut alternatives: &[T],
    build_terms: impl Fn(&[T]) -> Vec<Term>,
) -> Vec<&[T]> {
    let mut chunks = Vec::new();
    while !alternatives.is_empty() {
        let length = (2..=alternatives.len())
            .take_while(|&length| build_terms(&alternatives[..length]).len() <= MAX_TERM_COUNT)
            .last();
        chunks.extend(alternatives.split_off(..length.unwrap_or(1)));
    }
    chunks
}

const fn get_component_type(field: Field) -> Result<u8, RouteError> {
    Ok(match field {
        Field::Protocol => component::PROTOCOL,
        Field::DstPort => component::DESTINATION_PORT,
        Field::SrcPort => component::SOURCE_PORT,
        Field::IcmpType => component::ICMP_TYPE,
        Field::IcmpCode => component::ICMP_CODE,
        Field::Length => component::PACKET_LENGTH,
        Field::Fragment => component::FRAGMENT,
        Field::Ttl | Field::TcpWindow | Field::PayloadPrefix => {
            return Err(RouteError::UnsupportedField(field));
        }
    })
}

fn validate_ranges(field: Field, ranges: &[ValueRange]) -> Result<(), RouteError> {
    if ranges.is_empty() {
        return Err(RouteError::EmptyCondition(field.name()));
    }
    let mut least_value = 0;
    for &range in ranges {
        if range.min < least_value || range.min > range.max || range.max > field.max_value() {
            return Err(RouteError::InvalidRange(field, range));
        }
        least_value = range.max + 1;
    }
    Ok(())
}

fn encode_prefix(component_type: u8, prefix: Prefix, output: &mut Vec<u8>) {
    output.extend([component_type, prefix.length()]);
    if prefix.family() == Family::V6 {
        // The number of leading bits to skip (RFC 8956, section 3.1).
        output.push(0);
    }
    output.extend(&prefix.bits().to_be_bytes()[..prefix.length().div_ceil(8).into()]);
}

fn build_range_terms(field: Field, ranges: &[ValueRange]) -> Vec<Term> {
    if field == Field::Fragment {
        return build_fragment_terms(ranges);
    }
    let mut terms = Vec::new();
    for &ValueRange { min, max } in ranges {
        if min == max {
            terms.push((operator::EQUAL, min));
        } else if min == 0 {
            terms.push((operator::LESS_OR_EQUAL, max));
        } else {
            terms.push((operator::GREATER_OR_EQUAL, min));
            if max < field.max_value() {
                terms.push((operator::AND | operator::LESS_OR_EQUAL, max));
            }
        }
    }
    terms
}

/// Appends the conjunction that `set_bits` are all set and `clear_bits` are all clear.
fn push_bitmask_terms(set_bits: u32, clear_bits: u32, terms: &mut Vec<Term>) {
    let mut conjunction = 0;
    if set_bits != 0 {
        terms.push((operator::ALL_BITS_SET, set_bits));
        conjunction = operator::AND;
    }
    if clear_bits != 0 {
        terms.push((conjunction | operator::NO_BIT_SET, clear_bits));
    }
}

/// RFC 5575 let a router set `IS_FRAGMENT` for a first fragment, and RFC 8955 does not. These
/// terms mean the same to both.
fn build_fragment_terms(ranges: &[ValueRange]) -> Vec<Term> {
    let mut terms = Vec::new();
    for (state, set_bits, clear_bits) in [
        (Fragment::None, 0, IS_FRAGMENT | FIRST_FRAGMENT),
        (Fragment::First, FIRST_FRAGMENT, 0),
        (Fragment::Later, IS_FRAGMENT, FIRST_FRAGMENT),
    ] {
        if ranges.iter().any(|range| range.contains(state as u32)) {
            push_bitmask_terms(set_bits, clear_bits, &mut terms);
        }
    }
    terms
}

fn validate_flags(alternatives: &[TcpFlagsMatch]) -> Result<(), RouteError> {
    if alternatives.is_empty() {
        return Err(RouteError::EmptyCondition("tcp_flags"));
    }
    if alternatives
        .iter()
        .any(|flags| flags.mask == 0 || flags.value & !flags.mask != 0)
    {
        return Err(RouteError::InvalidTcpFlags);
    }
    Ok(())
}

fn build_flag_terms(alternatives: &[TcpFlagsMatch]) -> Vec<Term> {
    let mut terms = Vec::new();
    for &TcpFlagsMatch { value, mask } in alternatives {
        push_bitmask_terms(value.into(), (mask & !value).into(), &mut terms);
    }
    terms
}

/// Every value of `terms` must fit in two bytes.
fn encode_terms(component_type: u8, terms: &[Term], output: &mut Vec<u8>) {
    output.push(component_type);
    for (index, &(mut operator_byte, value)) in terms.iter().enumerate() {
        if index + 1 == terms.len() {
            operator_byte |= operator::END_OF_LIST;
        }
        match value.to_be_bytes() {
            [.., 0, low] => output.extend([operator_byte, low]),
            [.., high, low] => output.extend([operator_byte | operator::TWO_BYTE_VALUE, high, low]),
        }
    }
}

impl fmt::Display for FlowSpecMatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "dst_addr={}", self.dst_addr)?;
        if let Some(source) = self.src_addr {
            write!(formatter, " src_addr={source}")?;
        }
        for (&field, ranges) in &self.ranges {
            let texts: Vec<_> = ranges
                .iter()
                .map(|&range| field.format_range(range))
                .collect();
            write!(formatter, " {}={}", field.name(), texts.join(","))?;
        }
        if let Some(alternatives) = &self.tcp_flags {
            let texts: Vec<_> = alternatives.iter().map(ToString::to_string).collect();
            write!(formatter, " tcp_flags={}", texts.join(","))?;
        }
        Ok(())
    }
}
