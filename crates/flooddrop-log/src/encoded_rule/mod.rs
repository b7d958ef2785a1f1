//! Rules in their wire form, which takes a quarter of the memory of a decoded [`Rule`].

mod list;
mod packing;
mod partition;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::feature_level::ExtendedOption;
use flooddrop_core::{
    Action, Author, ConnectionSet, Match, Mode, Origin, Rule, RuleId, ServerId, SiteId,
};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::list::RuleList;
pub(crate) use self::packing::RULES_PER_BUFFER;
pub(crate) use self::partition::Partition;
use crate::FormatError;
use crate::format::{append_value, decode_prefix};
use crate::request::SPARES_ESTABLISHED_REASON;

/// The ID, version and origin, with which every release starts a rule.
type Header = (RuleId, u32, Origin);

/// A rule's expiry, which also carries its mode, sites and feed.
type Expiry<'a> = ExtendedOption<u64, (Mode, Vec<SiteId>, Option<&'a str>)>;

/// An author's site, server, user and token, and reason.
type BorrowedAuthor<'a> = (
    SiteId,
    ServerId,
    ExtendedOption<&'a str, (Option<&'a str>,)>,
    Option<&'a str>,
);

const HEADER_INVARIANT: &str = "the header was checked at construction";
/// A rule of up to this many bytes is joined with its tail on the stack.
const MAX_STACK_BYTES: usize = 192;

/// One version of a rule, as a record of 16 bytes that refers to its encoding. Clones share the bytes.
///
/// A short rule is part of a buffer that it shares with others: the record that it arrived in, until
/// the table repacks it. Holding the rule keeps that whole buffer allocated.
#[derive(Clone)]
pub struct EncodedRule {
    buffer: Arc<Bytes>,
    /// The start of the rule's own bytes, which include its header.
    offset: u32,
    /// The start of the bytes that follow those, and that other rules share. 0 if there are none.
    tail_offset: u16,
    /// 0 if the rule is the whole buffer.
    head_length: u8,
    /// Includes the origin, so that replacing a rule does not read its bytes.
    partition: Partition,
}

const _: () = assert!(size_of::<Option<EncodedRule>>() == 16);

impl EncodedRule {
    /// Copies an encoded rule. Only the header is checked, so that a rule of a later release does
    /// not stop the stream.
    pub(crate) fn from_slice(bytes: &[u8]) -> Result<Self, FormatError> {
        Ok(Self::from_vector(
            bytes.to_vec(),
            Partition::from_rule(bytes)?,
        ))
    }

    /// Like [`Self::from_slice`], but shares `buffer`, of which `bytes` must be a part.
    #[inline]
    pub(crate) fn from_shared(buffer: &Arc<Bytes>, bytes: &[u8]) -> Result<Self, FormatError> {
        let offset = bytes.as_ptr().addr() - buffer.as_ptr().addr();
        let (Ok(offset), Ok(head_length)) = (offset.try_into(), bytes.len().try_into()) else {
            return Self::from_slice(bytes);
        };
        Ok(Self {
            partition: Partition::from_rule(bytes)?,
            buffer: Arc::clone(buffer),
            offset,
            tail_offset: 0,
            head_length,
        })
    }

    fn from_vector(bytes: Vec<u8>, partition: Partition) -> Self {
        Self {
            buffer: Arc::new(bytes.into()),
            offset: 0,
            tail_offset: 0,
            head_length: 0,
            partition,
        }
    }

    /// Encodes the fields of `rule` that follow its match.
    pub(crate) fn encode_tail(rule: &Rule) -> Vec<u8> {
        let head = (
            (rule.id, rule.version, rule.origin),
            rule.action,
            &rule.matcher,
        );
        encode_value(rule).split_off(encode_value(&head).len())
    }

    #[inline]
    fn get_head(&self) -> &[u8] {
        match self.head_length {
            0 => &self.buffer,
            length => &self.buffer[self.offset as usize..][..length.into()],
        }
    }

    /// Returns the rule's own bytes, and its tail.
    #[inline]
    fn get_parts(&self) -> [&[u8]; 2] {
        [
            self.get_head(),
            packing::read_tail(&self.buffer, self.tail_offset),
        ]
    }

    /// Calls `read` with the whole encoding.
    #[inline]
    fn read_bytes<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        match self.get_parts() {
            [head, []] => read(head),
            [head, tail] if head.len() + tail.len() <= MAX_STACK_BYTES => {
                let bytes = &mut [0; MAX_STACK_BYTES][..head.len() + tail.len()];
                bytes[..head.len()].copy_from_slice(head);
                bytes[head.len()..].copy_from_slice(tail);
                read(bytes)
            }
            parts => read(&parts.concat()),
        }
    }

    /// Returns the length of the encoding.
    pub(crate) fn count_bytes(&self) -> usize {
        self.get_parts().iter().map(|part| part.len()).sum()
    }

    pub(crate) fn append_bytes(&self, output: &mut Vec<u8>) {
        for part in self.get_parts() {
            output.extend_from_slice(part);
        }
    }

    pub(crate) const fn partition(&self) -> Partition {
        self.partition
    }

    #[cfg(test)]
    pub(crate) fn buffer(&self) -> &[u8] {
        &self.buffer
    }

    /// Loads the reference count and the bytes into the cache, ahead of replacing the rule.
    pub(crate) fn prefetch_bytes(&self) {
        let head = self.get_head();
        std::hint::black_box((
            Arc::strong_count(&self.buffer),
            head.first().copied(),
            head.last().copied(),
        ));
    }

    /// Returns the origin.
    pub const fn decode_origin(&self) -> Origin {
        match self.partition {
            Partition::OPERATOR => Origin::Operator,
            _ => Origin::Automatic,
        }
    }

    /// Decodes only the action and the match, with the fallback of [`Self::decode`].
    pub fn decode_match(&self) -> (Action, Match) {
        self.decode_leading_fields().map_or_else(
            || (Action::Drop, Match::unknown()),
            |(_, action, matcher): (Header, _, _)| (action, matcher),
        )
    }

    /// Returns a copy whose version is one higher.
    #[must_use]
    pub fn with_next_version(&self) -> Self {
        let mut bytes = Vec::with_capacity(self.count_bytes());
        self.append_next_version(None, &mut bytes);
        Self::from_vector(bytes, self.partition)
    }

    /// Appends the encoding of the next version. With an `author`, that replaces the rule's own.
    pub(crate) fn append_next_version(&self, author: Option<&Author>, output: &mut Vec<u8>) {
        let ((id, version, origin), body) = self.split_header();
        let (header_length, version) = (
            self.get_head().len() - body.len(),
            version.saturating_add(1),
        );
        self.read_bytes(|bytes| {
            let body = &bytes[header_length..];
            let Some(author) = author else {
                append_value(output, &(id, version, origin));
                return output.extend_from_slice(body);
            };
            if let Ok((_, from_author)) = decode_prefix::<(Action, Match, u64, Expiry)>(body)
                && let Ok((_, remainder)) = decode_prefix::<BorrowedAuthor>(from_author)
            {
                append_value(output, &(id, version, origin));
                output.extend_from_slice(&body[..body.len() - from_author.len()]);
                append_value(output, author);
                return output.extend_from_slice(remainder);
            }
            let author = author.clone();
            append_value(
                output,
                &Rule {
                    version,
                    author,
                    ..self.decode()
                },
            );
        });
    }

    /// Returns the next version, with the expiry `expiry_ms`. Every other field keeps its bytes.
    pub(crate) fn with_expiry(&self, expiry_ms: u64) -> Result<Self, FormatError> {
        self.replace_expiry(expiry_ms, 1)
    }

    /// Returns a copy that expires `delay_ms` later, or `None` if the rule has no readable expiry.
    pub fn with_later_expiry(&self, delay_ms: u64) -> Option<Self> {
        let expiry_ms = self.read_expiry(|expiry| expiry.into_parts().0)??;
        self.replace_expiry(expiry_ms.saturating_add(delay_ms), 0)
            .ok()
    }

    fn read_expiry<T>(&self, read: impl FnOnce(Expiry) -> T) -> Option<T> {
        self.read_bytes(|bytes| {
            let fields = postcard::take_from_bytes::<(Header, Action, Match, u64, Expiry)>(bytes);
            Some(read(fields.ok()?.0.4))
        })
    }

    fn replace_expiry(&self, expiry_ms: u64, version_increment: u32) -> Result<Self, FormatError> {
        self.read_bytes(|bytes| {
            let ((id, version, origin), body): (Header, _) = decode_prefix(bytes)?;
            let (_, from_expiry): ((Action, Match, u64), _) = decode_prefix(body)?;
            let (expiry, remainder): (Expiry, _) = decode_prefix(from_expiry)?;
            let expiry = match expiry {
                Expiry::V2(_, extension) => Expiry::V2(Some(expiry_ms), extension),
                _ => Expiry::Some(expiry_ms),
            };
            let mut output = Vec::with_capacity(bytes.len());
            let version = version.saturating_add(version_increment);
            append_value(&mut output, &(id, version, origin));
            output.extend_from_slice(&body[..body.len() - from_expiry.len()]);
            append_value(&mut output, &expiry);
            output.extend_from_slice(remainder);
            Ok(Self::from_vector(output, self.partition))
        })
    }

    /// Returns the rule's own mode, or `None` if the rule does not apply at `site`.
    pub fn decode_mode_at(&self, site: SiteId) -> Option<Mode> {
        let (mode, sites) = self
            .read_expiry(|expiry| {
                let (mode, sites, _) = expiry.into_parts().1;
                (mode, sites)
            })
            .unwrap_or_default();
        (sites.is_empty() || sites.contains(&site)).then_some(mode)
    }

    /// Decodes the whole rule. One that only a later release can read, for example because its
    /// action is new, gets [`Match::unknown`]: it is stored and relayed, but never enforced.
    pub fn decode(&self) -> Rule {
        self.read_bytes(take_fields).unwrap_or_else(|| {
            let (id, version, origin) = self.split_header().0;
            Rule {
                version,
                ..Rule::new(id, origin, Action::Drop, Match::unknown())
            }
        })
    }

    /// Decodes the rule as a data plane must enforce it. At feature level 1, an automatic rule
    /// states in its reason, and not in its match, that it spares established connections.
    pub fn decode_enforced(&self) -> Rule {
        let mut rule = self.decode();
        apply_reason(
            rule.origin,
            rule.author.reason.as_deref(),
            &mut rule.matcher,
        );
        rule
    }

    /// Like [`Self::decode_enforced`], but only decodes the ID, version, origin, action and match.
    /// The other fields, which allocate, have their defaults.
    pub fn decode_for_filter(&self) -> Rule {
        type Fields<'a> = (Header, Action, Match, u64, Expiry<'a>, BorrowedAuthor<'a>);
        let decode_fields = |bytes: &[u8]| {
            let ((header, action, mut matcher, _, _, author), _): (Fields, _) =
                postcard::take_from_bytes(bytes).ok()?;
            let (id, version, origin) = header;
            apply_reason(origin, author.3, &mut matcher);
            Some(Rule {
                version,
                ..Rule::new(id, origin, action, matcher)
            })
        };
        self.read_bytes(decode_fields)
            .unwrap_or_else(|| self.decode())
    }

    /// Returns whether `self` and `other` are automatic rules that differ at most in their version
    /// and their times, so that a data plane needs no change.
    pub fn is_renewal_of(&self, other: &Self) -> bool {
        let decode_fields = |rule: &Self| {
            let rule = rule.decode_for_filter();
            (rule.id, rule.origin, rule.action, rule.matcher)
        };
        self.decode_origin() == Origin::Automatic && decode_fields(self) == decode_fields(other)
    }

    /// Returns whether an operator has updated this rule, and it still covers what detection derived.
    pub fn is_updated_automatic_rule(&self) -> bool {
        let ((_, version, origin), _) = self.split_header();
        // Below feature level 3, a rule keeps its evidence whatever its new match.
        let matches_examples = |rule: Rule| {
            (rule.evidence).is_some_and(|evidence| {
                evidence
                    .example_headers
                    .iter()
                    .all(|header| rule.matcher.matches(header))
            })
        };
        origin == Origin::Operator && version > 1 && matches_examples(self.decode())
    }

    /// Decodes only the ID.
    #[expect(clippy::missing_panics_doc, reason = "see HEADER_INVARIANT")]
    pub fn decode_id(&self) -> RuleId {
        take_fields(self.get_head()).expect(HEADER_INVARIANT)
    }

    pub(crate) fn decode_version(&self) -> u32 {
        let ((_, version, _), _) = self.split_header();
        version
    }

    /// Decodes only the match, and only that of an automatic rule.
    pub(crate) fn decode_automatic_match(&self) -> Option<Match> {
        if self.decode_origin() != Origin::Automatic {
            return None;
        }
        self.decode_leading_fields()
            .map(|(_, _, matcher): (Header, Action, Match)| matcher)
    }

    /// Returns whether the action is `allow`, without decoding the match.
    pub fn is_allowlist_entry(&self) -> bool {
        self.decode_origin() != Origin::Automatic
            && self
                .decode_leading_fields()
                .is_some_and(|(_, action): (Header, Action)| action == Action::Allow)
    }

    /// Returns the header, and the rest of the rule's own bytes.
    fn split_header(&self) -> (Header, &[u8]) {
        decode_prefix(self.get_head()).expect(HEADER_INVARIANT)
    }

    /// Decodes fields up to the match, which a tail rarely includes a part of.
    fn decode_leading_fields<T: DeserializeOwned>(&self) -> Option<T> {
        take_fields(self.get_head()).or_else(|| self.read_bytes(take_fields))
    }
}

fn take_fields<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    Some(postcard::take_from_bytes(bytes).ok()?.0)
}

fn apply_reason(origin: Origin, reason: Option<&str>, matcher: &mut Match) {
    if origin == Origin::Automatic && reason == Some(SPARES_ESTABLISHED_REASON) {
        matcher
            .connection
            .get_or_insert(ConnectionSet::NOT_ESTABLISHED);
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    append_value(&mut buffer, value);
    buffer
}

impl From<&Rule> for EncodedRule {
    fn from(rule: &Rule) -> Self {
        Self::from_slice(&encode_value(rule)).expect("a rule starts with its header")
    }
}

impl PartialEq for EncodedRule {
    fn eq(&self, other: &Self) -> bool {
        self.get_parts() == other.get_parts()
            || self.read_bytes(|bytes| other.read_bytes(|other| bytes == other))
    }
}

impl Eq for EncodedRule {}

impl Hash for EncodedRule {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.read_bytes(|bytes| bytes.hash(hasher));
    }
}

impl fmt::Debug for EncodedRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.decode().fmt(formatter)
    }
}

impl Serialize for EncodedRule {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.read_bytes(|bytes| serializer.serialize_bytes(bytes))
    }
}

impl<'de> Deserialize<'de> for EncodedRule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_slice(<&[u8]>::deserialize(deserializer)?).map_err(Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::Evidence;

    use super::*;

    #[test]
    fn partial_decoding_and_editing_agree_with_those_of_the_whole_rule() {
        let texts =
            [None, Some("text"), Some(SPARES_ESTABLISHED_REASON)].map(|it| it.map(Arc::from));
        for bits in 0..3 * 32 {
            let origin = [Origin::Operator, Origin::Automatic][bits & 1];
            let matcher = "dst_addr=192.0.2.1 protocol=tcp".parse().unwrap();
            let mut rule = Rule::new(RuleId::Local(u64::MAX), origin, Action::Drop, matcher);
            (rule.version, rule.author.reason) = (u32::MAX - 1, texts[bits / 32].clone());
            (rule.author.user, rule.author.token) =
                (texts[bits >> 1 & 1].clone(), texts[bits >> 2 & 1].clone());
            rule.feed.clone_from(&texts[bits >> 3 & 1]);
            rule.evidence = (bits >> 4 & 1 == 1).then(|| Arc::new(Evidence::default()));
            let encoded = EncodedRule::from(&rule);
            let expected = Rule {
                version: rule.version,
                ..Rule::new(
                    rule.id,
                    origin,
                    rule.action,
                    encoded.decode_enforced().matcher,
                )
            };
            assert_eq!(encoded.decode_for_filter(), expected);
            (rule.version, rule.author) = (u32::MAX, Author::new(SiteId(7), ServerId(9)));
            let mut bytes = Vec::new();
            encoded.append_next_version(Some(&rule.author), &mut bytes);
            assert_eq!(bytes, encode_value(&rule));
        }
    }

    #[test]
    fn a_rule_with_an_unknown_action_is_relayed_unchanged_and_matches_nothing() {
        let future_rule =
            postcard::to_vec(&(RuleId::Global(5), 2_u32, Origin::Automatic, 99_u8)).unwrap();
        let bytes = postcard::to_vec(&future_rule).unwrap();
        let encoded: EncodedRule = postcard::from_bytes(&bytes).unwrap();
        let rule = encoded.decode();
        assert_eq!((rule.id, rule.version), (RuleId::Global(5), 2));
        assert!(rule.matcher.has_unknown_field());
        assert_eq!(encoded.decode_automatic_match(), None);
        assert_eq!(postcard::to_vec(&encoded).unwrap(), bytes);
        let next = encoded.with_next_version();
        assert_eq!(
            (next.decode().version, next.get_head().last()),
            (3, Some(&99))
        );
    }
}
