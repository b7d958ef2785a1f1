//! Identifiers of sites, servers, revisions and rules.

use std::fmt;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Scalar, ValueError};

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_identifier! {
    /// A site: the servers that merge their summaries.
    SiteId(u16)
}

define_identifier! {
    /// An agent or a replica. Unique in the fleet, across both roles.
    ServerId(u32)
}

define_identifier! {
    /// A position in the rule log. Each change takes the next one; 0 is the empty log.
    Revision(u64)
}

impl Revision {
    /// Returns the revision after this one.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The identity of a rule. An ID is never reused after its rule has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RuleId {
    /// A rule of the log, written `g42`.
    Global(u64),
    /// A rule of one site, written `l` and 16 hexadecimal digits.
    Local(u64),
}

impl RuleId {
    /// Returns whether the rule belongs to one site and is not in the log.
    pub const fn is_local(self) -> bool {
        matches!(self, Self::Local(_))
    }

    /// Returns the ID of a rule that lasts only for one probe of the reaction test.
    pub const fn from_probe_hash(hash: u64) -> Self {
        Self::Local(hash | u64::MAX << 32)
    }

    /// Returns whether the ID is a result of [`Self::from_probe_hash`], as one in 2^32 other local IDs is.
    pub fn is_probe(self) -> bool {
        self == Self::from_probe_hash(self.number())
    }

    /// Returns the number, which is unique within the scope.
    pub const fn number(self) -> u64 {
        let (Self::Global(number) | Self::Local(number)) = self;
        number
    }
}

impl fmt::Display for RuleId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Global(number) => write!(formatter, "g{number}"),
            Self::Local(number) => write!(formatter, "l{number:016x}"),
        }
    }
}

impl FromStr for RuleId {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        let parsed = match text.split_at_checked(1) {
            Some(("g" | "G", digits)) => digits.parse().ok().map(Self::Global),
            Some(("l" | "L", digits)) => u64::from_str_radix(digits, 16).ok().map(Self::Local),
            _ => None,
        };
        parsed.ok_or_else(|| {
            ValueError::new(format!(
                "{text:?} is not a rule ID, such as g42 or l00c0ffee00c0ffee"
            ))
        })
    }
}

impl Serialize for RuleId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.is_local(), self.number()).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RuleId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Scalar::deserialize(deserializer)?
                .0
                .parse()
                .map_err(Error::custom);
        }
        let (is_local, number) = Deserialize::deserialize(deserializer)?;
        Ok(if is_local {
            Self::Local(number)
        } else {
            Self::Global(number)
        })
    }
}
