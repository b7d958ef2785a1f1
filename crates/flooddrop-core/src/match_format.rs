//! Text and binary forms of a match.
//!
//! The binary form is a list of tagged conditions, so that a release can skip, and notice, a
//! field that a later release added.

use std::fmt;
use std::str::FromStr;

use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::dns::DnsSuffix;
use crate::source_set::validate_set_name;
use crate::{
    AddressRange, ConnectionSet, DeferredConditions, Field, Match, PayloadMatch, Prefix, Scalar,
    TcpFlagsMatch, ValueError, ValueRange,
};

/// The tag that stands for an unknown field when a match is encoded again.
const UNKNOWN_FIELD_TAG: u8 = u8::MAX;
/// The tag of the connection states, whose bits take the position of a range's minimum.
const CONNECTION_TAG: u8 = 64;
/// The tag that sets `spares_opening`.
const SPARE_OPENING_TAG: u8 = 65;
/// The tags of the byte strings of [`encode_bytes`]. That of a payload has its offset, its value
/// and its mask, that of a DNS name has its wire form, and that of a set its name.
const PAYLOAD_TAG: u8 = 66;
const DNS_NAME_TAG: u8 = 67;
const SOURCE_SET_TAG: u8 = 68;
/// The first of 8 tags for the 32-bit words of a destination and a source range, high word first.
const ADDRESS_WORD_TAG: u8 = 128;

impl Match {
    /// Returns every name that [`Self::parse_field`] accepts.
    pub fn iter_field_names() -> impl Iterator<Item = &'static str> {
        let names = ["dst_addr", "src_addr", "tcp_flags", "connection", "spare"];
        (names.into_iter().chain(Field::ALL.map(Field::name))).chain(["payload", "dns_name"])
    }

    /// Adds the condition on the field called `name` from its text, such as `1024-65535`.
    pub fn parse_field(&mut self, name: &str, text: &str) -> Result<(), ValueError> {
        let is_duplicate = match name {
            "dst_addr" if text.starts_with('@') => {
                return Err(ValueError::new(format!(
                    "dst_addr is {text:.80}, but only src_addr takes a set"
                )));
            }
            "src_addr" if let Some(set_name) = text.strip_prefix('@') => {
                validate_set_name(set_name)?;
                let mut deferred = self.get_deferred().clone();
                let previous = deferred.source_set.replace(set_name.into());
                self.replace_deferred(deferred);
                previous.is_some() || self.src_addr.is_some()
            }
            "src_addr" if self.get_source_set_name().is_some() => true,
            "dst_addr" | "src_addr" => {
                let range = text
                    .parse()
                    .map_err(|error| ValueError::new(format!("{name}: {error}")))?;
                let mut ranges = self.get_address_ranges();
                let previous = ranges[usize::from(name == "src_addr")].replace(range);
                self.set_address_ranges(ranges);
                previous.is_some()
            }
            "tcp_flags" => self.tcp_flags.replace(text.parse()?).is_some(),
            "connection" => self.connection.replace(text.parse()?).is_some(),
            "payload" | "dns_name" => {
                let mut deferred = self.get_deferred().clone();
                let is_duplicate = match name {
                    "payload" => deferred.payload.replace(text.parse()?).is_some(),
                    _ => deferred.dns_name.replace(text.parse()?).is_some(),
                };
                self.replace_deferred(deferred);
                is_duplicate
            }
            "spare" if text.eq_ignore_ascii_case("opening") => {
                std::mem::replace(&mut self.spares_opening, true)
            }
            "spare" => {
                return Err(ValueError::new(format!(
                    "spare {text:?} is invalid: expected opening"
                )));
            }
            _ => {
                let field = Field::from_name(name).ok_or_else(|| {
                    ValueError::new(format!(
                        "unknown field `{name:.64}`, expected one of {}",
                        Self::iter_field_names().collect::<Vec<_>>().join(", ")
                    ))
                })?;
                let previous = self.get_range(field);
                self.set_range(field, Some(field.parse_range(text)?));
                previous.is_some()
            }
        };
        if is_duplicate {
            return Err(ValueError::new(format!("duplicate field `{name}`")));
        }
        Ok(())
    }

    /// Returns the name and value of each condition.
    fn iter_conditions(&self) -> impl Iterator<Item = (&'static str, ConditionValue)> {
        let addresses = std::iter::zip(["dst_addr", "src_addr"], self.get_address_ranges())
            .filter_map(|(name, range)| Some((name, ConditionValue::Addresses(range?))));
        let others = self
            .iter_ranges()
            .map(|(field, range)| (field.name(), field.format_range(range)))
            .chain(self.tcp_flags.map(|flags| ("tcp_flags", flags.to_string())))
            .chain(
                self.connection
                    .map(|states| ("connection", states.to_string())),
            )
            .chain(self.spares_opening.then(|| ("spare", "opening".to_owned())))
            .chain(
                self.has_unknown_field
                    .then(|| ("unknown_field", "never matches".to_owned())),
            );
        let deferred = self.find_deferred().into_iter().flat_map(|deferred| {
            let payload = (deferred.payload).map(|bytes| ("payload", bytes.to_string()));
            let name = (deferred.dns_name.as_ref()).map(|name| ("dns_name", name.to_string()));
            payload.into_iter().chain(name)
        });
        let set = (self.get_source_set_name())
            .map(|name| ("src_addr", ConditionValue::Text(format!("@{name}"))));
        addresses
            .chain(set)
            .chain(others.map(|(name, text)| (name, ConditionValue::Other(Scalar(text)))))
            .chain(deferred.map(|(name, text)| (name, ConditionValue::Text(text))))
    }

    /// Writes the `FIELD=VALUE` terms, as `Display` does, without a buffer of its own.
    pub fn write_terms(&self, output: &mut impl fmt::Write) -> fmt::Result {
        let mut separator = "";
        self.iter_conditions().try_for_each(|(name, value)| {
            for text in [std::mem::replace(&mut separator, " "), name, "="] {
                output.write_str(text)?;
            }
            match value {
                ConditionValue::Addresses(range) => write!(output, "{range}"),
                ConditionValue::Text(text) => output.write_str(&text),
                ConditionValue::Other(Scalar(text)) => {
                    if name == Field::PayloadPrefix.name()
                        && let Ok(bytes) = text.parse::<u32>()
                    {
                        return write!(output, "{bytes:#010x}");
                    }
                    output.write_str(&text)
                }
            }
        })?;
        output.write_str(if separator.is_empty() { "any" } else { "" })
    }
}

/// Addresses are formatted in place, since a long list of rules has little else.
enum ConditionValue {
    Addresses(AddressRange),
    /// It stays a string even if it has only digits.
    Text(String),
    Other(Scalar),
}

impl Serialize for ConditionValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Addresses(range) => serializer.collect_str(range),
            Self::Text(text) => serializer.serialize_str(text),
            Self::Other(scalar) => scalar.serialize(serializer),
        }
    }
}

impl FromStr for Match {
    type Err = ValueError;

    /// Parses `FIELD=VALUE` terms, separated by white space or commas. `any` is no condition.
    fn from_str(text: &str) -> Result<Self, ValueError> {
        let mut parsed = Self::default();
        let terms = text.split(|character: char| character.is_whitespace() || character == ',');
        for term in terms.filter(|term| !matches!(*term, "" | "any")) {
            let (name, value) = term.split_once('=').ok_or_else(|| {
                ValueError::new(format!("{term:?} is not FIELD=VALUE, such as dst_port=443"))
            })?;
            parsed.parse_field(&name.to_ascii_lowercase().replace('-', "_"), value)?;
        }
        Ok(parsed)
    }
}

impl fmt::Display for Match {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut terms = String::with_capacity(128);
        self.write_terms(&mut terms)?;
        formatter.pad(&terms)
    }
}

impl fmt::Debug for Match {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Match({self})")
    }
}

#[derive(Serialize, Deserialize)]
struct BinaryMatch {
    dst_addr: Option<Prefix>,
    src_addr: Option<Prefix>,
    tcp_flags: Option<(u8, u8)>,
    /// The field's tag, the minimum, and the maximum less the minimum.
    ranges: Vec<(u8, u32, u32)>,
}

impl Serialize for Match {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_map(self.iter_conditions());
        }
        BinaryMatch {
            dst_addr: self.dst_addr,
            src_addr: self.src_addr,
            tcp_flags: self.tcp_flags.map(|flags| (flags.value, flags.mask)),
            ranges: self
                .iter_ranges()
                .map(|(field, range)| (field as u8, range.min, range.max.wrapping_sub(range.min)))
                .chain(encode_address_words(self))
                .chain(
                    self.connection
                        .map(|states| (CONNECTION_TAG, states.bits().into(), 0)),
                )
                .chain(self.spares_opening.then_some((SPARE_OPENING_TAG, 0, 0)))
                .chain((self.find_deferred()).map_or_else(Vec::new, |it| encode_deferred(it)))
                .chain(self.has_unknown_field.then_some((UNKNOWN_FIELD_TAG, 0, 0)))
                .collect(),
        }
        .serialize(serializer)
    }
}

/// Deserialization checks each value. Call [`Match::validate`] to check them together.
impl<'de> Deserialize<'de> for Match {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let decoded = if deserializer.is_human_readable() {
            deserialize_fields(deserializer)?
        } else {
            decode_binary(&BinaryMatch::deserialize(deserializer)?).map_err(Error::custom)?
        };
        decoded.validate_families().map_err(Error::custom)?;
        Ok(decoded)
    }
}

#[expect(clippy::cast_possible_truncation, reason = "the cast selects one word")]
fn encode_address_words(matcher: &Match) -> Vec<(u8, u32, u32)> {
    if !matcher.has_partial_prefix() {
        return Vec::new();
    }
    let ranges = matcher.get_address_ranges();
    let encode_word = |index: u8| {
        let bounds = ranges[usize::from(index / 4)]?.bounds();
        let [first, last] = bounds.map(|bits| (bits >> (96 - index % 4 * 32)) as u32);
        Some((ADDRESS_WORD_TAG + index, first, last.wrapping_sub(first)))
    };
    (0..8).filter_map(encode_word).collect()
}

/// Returns the conditions with `tag` whose numbers hold the length of `bytes`, and then `bytes`.
fn encode_bytes(tag: u8, bytes: &[u8]) -> Vec<(u8, u32, u32)> {
    let length = u8::try_from(bytes.len()).expect("no condition has over 255 bytes");
    let mut padded = [&[length], bytes].concat();
    padded.resize(padded.len().next_multiple_of(8), 0);
    let words = padded.as_chunks().0.iter().copied().map(u32::from_le_bytes);
    let words: Vec<_> = words.collect();
    let pairs = words.as_chunks().0.iter();
    pairs.map(|&[first, second]| (tag, first, second)).collect()
}

/// Reverses [`encode_bytes`].
fn decode_bytes(tag: u8, conditions: &[(u8, u32, u32)]) -> Result<Option<Vec<u8>>, ValueError> {
    let words = (conditions.iter().filter(|condition| condition.0 == tag))
        .flat_map(|&(_, first, second)| [first, second]);
    let padded: Vec<_> = words.flat_map(u32::to_le_bytes).collect();
    let remove_padding = |(&length, bytes): (&u8, &[u8])| {
        (bytes.get(..length.into()).map(<[u8]>::to_vec))
            .ok_or_else(|| ValueError::new(format!("the condition with tag {tag} is truncated")))
    };
    padded.split_first().map(remove_padding).transpose()
}

fn encode_deferred(deferred: &DeferredConditions) -> Vec<(u8, u32, u32)> {
    let mut conditions = Vec::new();
    if let Some(payload) = &deferred.payload {
        let offset = payload.offset().to_le_bytes();
        let bytes = [&offset[..1], payload.value(), payload.mask()].concat();
        conditions.extend(encode_bytes(PAYLOAD_TAG, &bytes));
    }
    if let Some(name) = &deferred.dns_name {
        conditions.extend(encode_bytes(DNS_NAME_TAG, name.as_bytes()));
    }
    if let Some(name) = &deferred.source_set {
        conditions.extend(encode_bytes(SOURCE_SET_TAG, name.as_bytes()));
    }
    conditions
}

fn decode_deferred(conditions: &[(u8, u32, u32)]) -> Result<DeferredConditions, ValueError> {
    let decode_payload = |bytes: Vec<u8>| {
        let (offset, bytes) = bytes.split_first().unwrap_or((&0, &[]));
        let (value, mask) = bytes.split_at(bytes.len() / 2);
        PayloadMatch::new((*offset).into(), value, mask)
    };
    let decode_name = |bytes: Vec<u8>| {
        let name = String::from_utf8_lossy(&bytes);
        validate_set_name(&name).map(|()| name.into())
    };
    Ok(DeferredConditions {
        source_set: (decode_bytes(SOURCE_SET_TAG, conditions)?.map(decode_name)).transpose()?,
        payload: (decode_bytes(PAYLOAD_TAG, conditions)?.map(decode_payload)).transpose()?,
        dns_name: decode_bytes(DNS_NAME_TAG, conditions)?
            .map(|bytes| DnsSuffix::from_bytes(&bytes))
            .transpose()?,
    })
}

fn decode_address_range(
    prefix: Option<Prefix>,
    [first, last]: [u128; 2],
) -> Result<Option<AddressRange>, ValueError> {
    let check_range = |prefix: Prefix| {
        AddressRange::new(prefix.family(), first, last)
            .filter(|range| range.to_covering_prefix() == prefix)
            .ok_or_else(|| {
                ValueError::new(format!(
                    "an address range does not span its prefix {prefix}"
                ))
            })
    };
    prefix.map(check_range).transpose()
}

fn decode_binary(binary: &BinaryMatch) -> Result<Match, ValueError> {
    let mut decoded = Match::default();
    (decoded.dst_addr, decoded.src_addr) = (binary.dst_addr, binary.src_addr);
    decoded.tcp_flags = binary.tcp_flags.map(|(value, mask)| TcpFlagsMatch {
        value: value & mask,
        mask,
    });
    let mut address_bounds: Option<[[u128; 2]; 2]> = None;
    let mut has_deferred = false;
    for &(tag, min, width) in &binary.ranges {
        let range = ValueRange::new(min, min.wrapping_add(width));
        if let Some(&field) = Field::ALL.get(usize::from(tag)) {
            field.validate_range(range)?;
            decoded.set_range(field, Some(range));
        } else if let Some(index @ 0..8) = tag.checked_sub(ADDRESS_WORD_TAG) {
            let bounds = &mut address_bounds.get_or_insert_default()[usize::from(index / 4)];
            for (bits, word) in bounds.iter_mut().zip([range.min, range.max]) {
                *bits |= u128::from(word) << (96 - index % 4 * 32);
            }
        } else if let (CONNECTION_TAG, Some(states)) = (tag, ConnectionSet::from_bits(min)) {
            decoded.connection = Some(states);
        } else if tag == SPARE_OPENING_TAG {
            decoded.spares_opening = true;
        } else if (PAYLOAD_TAG..=SOURCE_SET_TAG).contains(&tag) {
            has_deferred = true;
        } else {
            decoded.has_unknown_field = true;
        }
    }
    if has_deferred {
        decoded.replace_deferred(decode_deferred(&binary.ranges)?);
    }
    if let Some([destination, source]) = address_bounds {
        decoded.set_address_ranges([
            decode_address_range(binary.dst_addr, destination)?,
            decode_address_range(binary.src_addr, source)?,
        ]);
    }
    Ok(decoded)
}

/// Reads a map from field names to values.
pub(crate) fn deserialize_fields<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Match, D::Error> {
    deserializer.deserialize_map(FieldsVisitor)
}

struct FieldsVisitor;

impl<'de> Visitor<'de> for FieldsVisitor {
    type Value = Match;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map of header fields")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Match, A::Error> {
        let mut fields = Match::default();
        while let Some(name) = map.next_key::<String>()? {
            // A name can be longer than a `Scalar`.
            let text = match &*name {
                "dns_name" => map.next_value()?,
                _ => map.next_value::<Scalar>()?.0,
            };
            fields.parse_field(&name, &text).map_err(Error::custom)?;
        }
        Ok(fields)
    }
}
