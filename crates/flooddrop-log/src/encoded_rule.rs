//! Rules in their wire form, which takes a quarter of the memory of a decoded [`Rule`].

use std::fmt;
use std::sync::Arc;

use flooddrop_core::{Action, Author, Match, Origin, Rule, RuleId};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The ID, version and origin, with which every release starts a rule.
type Header = (RuleId, u32, Origin);

/// One version of a rule, encoded. Clones share the bytes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct EncodedRule(Arc<[u8]>);

impl EncodedRule {
    /// Decodes the whole rule. One that only a later release can read, for example because its
    /// action is new, gets [`Match::unknown`]: it is stored and relayed, but never enforced.
    pub fn decode(&self) -> Rule {
        self.decode_leading_fields().unwrap_or_else(|| {
            let (id, version, origin) = self.decode_header();
            Rule {
                id,
                version,
                origin,
                action: Action::Drop,
                matcher: Match::unknown(),
                created_at_unix_ms: 0,
                expires_at_unix_ms: None,
                author: Author::default(),
                evidence: None,
            }
        })
    }

    /// Decodes only the ID.
    pub fn decode_id(&self) -> RuleId {
        self.decode_header().0
    }

    /// Decodes only the origin.
    pub fn decode_origin(&self) -> Origin {
        self.decode_header().2
    }

    /// Decodes only the action and the match.
    pub fn decode_match(&self) -> (Action, Match) {
        self.decode_leading_fields().map_or_else(
            || (Action::Drop, Match::unknown()),
            |(_, action, matcher): (Header, _, _)| (action, matcher),
        )
    }

    /// Decodes only the match, and only that of an automatic rule.
    pub(crate) fn decode_automatic_match(&self) -> Option<Match> {
        if self.decode_header().2 != Origin::Automatic {
            return None;
        }
        self.decode_leading_fields()
            .map(|(_, _, matcher): (Header, Action, Match)| matcher)
    }

    fn decode_header(&self) -> Header {
        self.decode_leading_fields()
            .expect("the header was checked at construction")
    }

    fn decode_leading_fields<T: DeserializeOwned>(&self) -> Option<T> {
        Some(postcard::take_from_bytes(&self.0).ok()?.0)
    }
}

impl From<&Rule> for EncodedRule {
    fn from(rule: &Rule) -> Self {
        let mut buffer = Vec::with_capacity(128);
        postcard::to_extend(rule, &mut buffer).expect("every sequence has a known length");
        Self(buffer.into())
    }
}

impl fmt::Debug for EncodedRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.decode().fmt(formatter)
    }
}

impl Serialize for EncodedRule {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

/// Checks only the header, so that a rule of a later release does not stop the stream.
impl<'de> Deserialize<'de> for EncodedRule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        postcard::take_from_bytes::<Header>(bytes).map_err(Error::custom)?;
        Ok(Self(bytes.into()))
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
    }
}
