//! The feature level, and the binary encoding that keeps level 1 values readable by its release.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The set of log features that every node of a fleet understands. The log commits it, and it
/// selects both the encoding and the validation of every later operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FeatureLevel(pub u8);

impl FeatureLevel {
    /// The first release.
    pub const V1: Self = Self(1);
    /// Adds `challenge`, connection state, staged rules, feeds, named tokens and site sizes.
    pub const V2: Self = Self(2);
    /// Adds the preconditions of writes, keys of whole batches and a protected control allowlist.
    pub const V3: Self = Self(3);
    /// Adds the rule quota of tokens with prefixes.
    pub const V4: Self = Self(4);
    /// The highest level that this release supports. A new log starts at it.
    pub const LATEST: Self = Self::V4;

    /// Returns level 2 if `is_required`, and otherwise level 1.
    pub const fn select_v2_if(is_required: bool) -> Self {
        if is_required { Self::V2 } else { Self::V1 }
    }
}

impl Default for FeatureLevel {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for FeatureLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An `Option` with a third tag, which also carries the fields that level 2 added to its struct.
/// In postcard, the first two variants have exactly the bytes of `None` and `Some`.
#[doc(hidden)]
#[derive(Default, Serialize, Deserialize)]
pub enum ExtendedOption<T, Extension> {
    #[default]
    None,
    Some(T),
    V2(Option<T>, Extension),
}

impl<T, Extension> ExtendedOption<T, Extension> {
    pub fn new(value: Option<T>, extension: Option<Extension>) -> Self {
        match (value, extension) {
            (value, Some(extension)) => Self::V2(value, extension),
            (Some(value), None) => Self::Some(value),
            (None, None) => Self::None,
        }
    }

    pub fn into_parts(self) -> (Option<T>, Extension)
    where
        Extension: Default,
    {
        match self {
            Self::None => (None, Extension::default()),
            Self::Some(value) => (Some(value), Extension::default()),
            Self::V2(value, extension) => (value, extension),
        }
    }
}

/// Returns whether `value` equals its type's default.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Implements `Serialize` and `Deserialize` for a struct to which level 2 added fields.
///
/// Text formats use the implementation derived with `#[serde(remote = "Self")]`. The binary form
/// is the level 1 fields in the order given: `leading`, the `Option` field `carrier`, `trailing`.
/// The `added` fields travel inside the carrier, and only if one of them differs from its default.
/// So a value that uses no new field keeps its level 1 bytes, and the first release refuses any
/// other value instead of ignoring a field. `as` names a newtype that encodes a field.
///
/// The fields of `level_4` travel in the same way inside a second `Option` field, which level 2
/// added before those of `added`.
#[macro_export]
macro_rules! implement_extended_serde {
    (
        $name:ident,
        leading: [$($leading:ident),*],
        carrier: $carrier:ident,
        trailing: [$($trailing:ident $(as $newtype:ident)?),*],
        added: [$($added:ident),+]
        $(, level_4: [$($later:ident),+] in $later_carrier:ident)?
    ) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                use $crate::feature_level::{ExtendedOption, is_default};
                if serializer.is_human_readable() {
                    return Self::serialize(self, serializer);
                }
                let is_extended = $(!is_default(&self.$added))||+
                    $(|| self.$later_carrier.is_some() $(|| !is_default(&self.$later))+)?;
                let extension = is_extended.then_some((
                    $(ExtendedOption::new(
                        self.$later_carrier.as_ref(),
                        ($(!is_default(&self.$later))||+).then_some(($(&self.$later,)+)),
                    ),)?
                    $(&self.$added,)+
                ));
                let carrier = ExtendedOption::new(self.$carrier.as_ref(), extension);
                let fields = ($(&self.$leading,)* carrier, $($($newtype)?(&self.$trailing),)*);
                serde::Serialize::serialize(&fields, serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            #[allow(unused_parens, reason = "they hold the argument of an optional newtype")]
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return Self::deserialize(deserializer);
                }
                let ($($leading,)* carrier, $($($newtype)?($trailing),)*) =
                    serde::Deserialize::deserialize(deserializer)?;
                let ($carrier, ($($later_carrier,)? $($added,)+)) =
                    $crate::feature_level::ExtendedOption::into_parts(carrier);
                $(let ($later_carrier, ($($later,)+)) =
                    $crate::feature_level::ExtendedOption::into_parts($later_carrier);)?
                Ok(Self {
                    $($leading,)* $carrier, $($trailing,)* $($added,)+
                    $($later_carrier, $($later,)+)?
                })
            }
        }
    };
}
