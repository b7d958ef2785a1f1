//! Rules in their wire form, which takes a quarter of the memory of a decoded [`Rule`].

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::feature_level::ExtendedOption;
use flooddrop_core::{Action, ConnectionSet, Match, Mode, Origin, Rule, RuleId, SiteId};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::FormatError;
use crate::format::{append_value, decode_prefix};
use crate::request::SPARES_ESTABLISHED_REASON;

/// The ID, version and origin, with which every release starts a rule.
type Header = (RuleId, u32, Origin);

/// A rule's expiry, which also carries its mode, sites and feed.
type Expiry<'a> = ExtendedOption<u64, (Mode, Vec<SiteId>, Option<&'a str>)>;

const HEADER_INVARIANT: &str = "the header was checked at construction";

/// One version of a rule, encoded. Clones share the bytes.
///
/// A rule of up to 255 bytes is part of a buffer that it shares with others: the record that it
/// arrived in, until the table repacks it. Holding the rule keeps that whole buffer allocated.
#[derive(Clone)]
pub struct EncodedRule {
    buffer: Arc<Bytes>,
    offset: u32,
    /// `None` if the rule is the whole buffer.
    length: Option<u8>,
    /// A copy, so that replacing a rule does not read its bytes.
    origin: Origin,
}

impl EncodedRule {
    /// Copies an encoded rule. Only the header is checked, so that a rule of a later release does
    /// not stop the stream.
    pub(crate) fn from_slice(bytes: &[u8]) -> Result<Self, FormatError> {
        Ok(Self::copy_bytes(bytes, decode_origin(bytes)?))
    }

    /// Like [`Self::from_slice`], but shares `buffer`, of which `bytes` must be a part.
    #[inline]
    pub(crate) fn from_shared(buffer: &Arc<Bytes>, bytes: &[u8]) -> Result<Self, FormatError> {
        let offset = bytes.as_ptr().addr() - buffer.as_ptr().addr();
        let origin = decode_origin(bytes)?;
        let (buffer, offset, length) = match (offset.try_into(), bytes.len().try_into()) {
            (Ok(offset), Ok(length)) => (Arc::clone(buffer), offset, Some(length)),
            _ => (Self::copy_bytes(bytes, origin).buffer, 0, None),
        };
        Ok(Self {
            buffer,
            offset,
            length,
            origin,
        })
    }

    fn copy_bytes(bytes: &[u8], origin: Origin) -> Self {
        Self::from_buffer(Bytes::copy_from_slice(bytes), origin)
    }

    fn from_buffer(bytes: Bytes, origin: Origin) -> Self {
        Self {
            buffer: Arc::new(bytes),
            offset: 0,
            length: None,
            origin,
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

    /// Returns the rule that `append_rule` encodes for each of `items`, in buffers that they share.
    pub(crate) fn encode_together<T>(
        mut items: impl Iterator<Item = T>,
        mut append_rule: impl FnMut(&mut Vec<u8>, T),
    ) -> Vec<Self> {
        const RULES_PER_BUFFER: usize = 256;
        let (mut encoded, mut bytes, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
        loop {
            for item in items.by_ref().take(RULES_PER_BUFFER) {
                let start = bytes.len();
                append_rule(&mut bytes, item);
                ranges.push(start..bytes.len());
            }
            let (buffer, is_last) = (
                Arc::new(Bytes::copy_from_slice(&bytes)),
                ranges.len() < RULES_PER_BUFFER,
            );
            let shared = ranges
                .drain(..)
                .map(|range| Self::from_shared(&buffer, &buffer[range]));
            encoded.extend(shared.map(|rule| rule.expect(HEADER_INVARIANT)));
            if is_last {
                return encoded;
            }
            bytes.clear();
        }
    }

    /// Moves `rules` to one new buffer, except those that are too long to share it.
    pub(crate) fn repack_rules(mut rules: Vec<&mut Self>) {
        rules.retain(|rule| u8::try_from(rule.bytes().len()).is_ok());
        let parts: Vec<_> = rules.iter().map(|rule| rule.bytes()).collect();
        let (buffer, mut offset) = (Arc::new(Bytes::from(parts.concat())), 0);
        for rule in rules {
            rule.length = rule.bytes().len().try_into().ok();
            (rule.buffer, rule.offset) = (Arc::clone(&buffer), offset);
            offset += rule.length.map_or(0, u32::from);
        }
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        match self.length {
            Some(length) => &self.buffer[self.offset as usize..][..length.into()],
            None => &self.buffer,
        }
    }

    #[cfg(test)]
    pub(crate) fn buffer(&self) -> &[u8] {
        &self.buffer
    }

    /// Loads the reference count into the cache, ahead of dropping the rule.
    pub(crate) fn prefetch_reference_count(&self) {
        std::hint::black_box(Arc::strong_count(&self.buffer));
    }

    /// Returns the origin.
    pub const fn decode_origin(&self) -> Origin {
        self.origin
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
        let ((id, version, origin), remainder) = self.split_header();
        let mut bytes = encode_value(&(id, version.saturating_add(1), origin));
        bytes.extend_from_slice(remainder);
        Self::copy_bytes(&bytes, origin)
    }

    /// Returns the next version, with the expiry `expiry_ms`. Every other field keeps its bytes.
    pub(crate) fn with_expiry(&self, expiry_ms: u64) -> Result<Self, FormatError> {
        self.replace_expiry(expiry_ms, 1)
    }

    /// Returns a copy that expires `delay_ms` later, or `None` if the rule has no readable expiry.
    pub fn with_later_expiry(&self, delay_ms: u64) -> Option<Self> {
        let fields = decode_prefix::<(Header, Action, Match, u64, Expiry)>(self.bytes());
        let ((.., expiry), _) = fields.ok()?;
        let expiry_ms = expiry.into_parts().0?.saturating_add(delay_ms);
        self.replace_expiry(expiry_ms, 0).ok()
    }

    fn replace_expiry(&self, expiry_ms: u64, version_increment: u32) -> Result<Self, FormatError> {
        let ((id, version, origin), body) = self.split_header();
        let (_, from_expiry): ((Action, Match, u64), _) = decode_prefix(body)?;
        let (expiry, remainder): (Expiry, _) = decode_prefix(from_expiry)?;
        let expiry = match expiry {
            Expiry::V2(_, extension) => Expiry::V2(Some(expiry_ms), extension),
            _ => Expiry::Some(expiry_ms),
        };
        let mut bytes = Vec::with_capacity(self.bytes().len());
        append_value(
            &mut bytes,
            &(id, version.saturating_add(version_increment), origin),
        );
        bytes.extend_from_slice(&body[..body.len() - from_expiry.len()]);
        append_value(&mut bytes, &expiry);
        bytes.extend_from_slice(remainder);
        Ok(Self::from_buffer(bytes.into(), origin))
    }

    /// Returns the rule's own mode, or `None` if the rule does not apply at `site`.
    pub fn decode_mode_at(&self, site: SiteId) -> Option<Mode> {
        let fields = decode_prefix::<(Header, Action, Match, u64, Expiry)>(self.bytes());
        let (mode, sites, _) = fields
            .map(|((.., expiry), _)| expiry.into_parts().1)
            .unwrap_or_default();
        (sites.is_empty() || sites.contains(&site)).then_some(mode)
    }

    /// Decodes the whole rule. One that only a later release can read, for example because its
    /// action is new, gets [`Match::unknown`]: it is stored and relayed, but never enforced.
    pub fn decode(&self) -> Rule {
        self.decode_leading_fields().unwrap_or_else(|| {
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
        if self.origin == Origin::Automatic
            && rule.author.reason.as_deref() == Some(SPARES_ESTABLISHED_REASON)
        {
            rule.matcher
                .connection
                .get_or_insert(ConnectionSet::NOT_ESTABLISHED);
        }
        rule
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
        self.decode_leading_fields().expect(HEADER_INVARIANT)
    }

    pub(crate) fn decode_version(&self) -> u32 {
        let ((_, version, _), _) = self.split_header();
        version
    }

    /// Decodes only the match, and only that of an automatic rule.
    pub(crate) fn decode_automatic_match(&self) -> Option<Match> {
        if self.origin != Origin::Automatic {
            return None;
        }
        self.decode_leading_fields()
            .map(|(_, _, matcher): (Header, Action, Match)| matcher)
    }

    pub(crate) fn is_allowlist_entry(&self) -> bool {
        self.origin != Origin::Automatic
            && self
                .decode_leading_fields()
                .is_some_and(|(_, action): (Header, Action)| action == Action::Allow)
    }

    fn split_header(&self) -> (Header, &[u8]) {
        decode_prefix(self.bytes()).expect(HEADER_INVARIANT)
    }

    fn decode_leading_fields<T: DeserializeOwned>(&self) -> Option<T> {
        Some(postcard::take_from_bytes(self.bytes()).ok()?.0)
    }
}

#[inline]
fn decode_origin(bytes: &[u8]) -> Result<Origin, FormatError> {
    decode_prefix(bytes).map(|((_, _, origin), _): (Header, _)| origin)
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    append_value(&mut buffer, value);
    buffer
}

impl From<&Rule> for EncodedRule {
    fn from(rule: &Rule) -> Self {
        Self::copy_bytes(&encode_value(rule), rule.origin)
    }
}

impl PartialEq for EncodedRule {
    fn eq(&self, other: &Self) -> bool {
        self.bytes() == other.bytes()
    }
}

impl Eq for EncodedRule {}

impl Hash for EncodedRule {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.bytes().hash(hasher);
    }
}

impl fmt::Debug for EncodedRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.decode().fmt(formatter)
    }
}

impl Serialize for EncodedRule {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.bytes())
    }
}

impl<'de> Deserialize<'de> for EncodedRule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_slice(<&[u8]>::deserialize(deserializer)?).map_err(Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert_eq!((next.decode().version, next.bytes().last()), (3, Some(&99)));
    }
}
