//! Rules in their wire form, which takes a quarter of the memory of a decoded [`Rule`].

use std::fmt;
use std::sync::Arc;

use flooddrop_core::{Action, Match, Origin, Rule, RuleId};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// One version of a rule, encoded. Clones share the bytes, and the bytes always decode.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct EncodedRule(Arc<[u8]>);

impl EncodedRule {
    /// Decodes the whole rule.
    pub fn decode(&self) -> Rule {
        self.decode_leading_fields()
    }

    /// Decodes only the ID.
    pub fn decode_id(&self) -> RuleId {
        self.decode_leading_fields()
    }

    /// Decodes only the match, and only that of an automatic rule.
    pub(crate) fn decode_automatic_match(&self) -> Option<Match> {
        let (_, _, origin): (RuleId, u32, Origin) = self.decode_leading_fields();
        (origin == Origin::Automatic).then(|| {
            self.decode_leading_fields::<(RuleId, u32, Origin, Action, Match)>()
                .4
        })
    }

    fn decode_leading_fields<T: DeserializeOwned>(&self) -> T {
        postcard::take_from_bytes(&self.0)
            .expect("the bytes were checked at construction")
            .0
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

/// Trailing bytes are kept and ignored, so that a later release can append descriptive fields.
impl<'de> Deserialize<'de> for EncodedRule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        postcard::take_from_bytes::<Rule>(bytes).map_err(Error::custom)?;
        Ok(Self(bytes.into()))
    }
}
