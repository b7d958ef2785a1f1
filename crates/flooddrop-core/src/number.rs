//! Rates and times as people write them: `1000000`, `1e6`, `2.5M`.

use crate::ValueError;

/// The largest accepted number. Integers up to it are exact in a JSON float.
const MAX_NUMBER: f64 = 9e15;

/// Parses a non-negative number, with optional `_` separators and a `k`, `M`, `G` or `T` suffix.
pub fn parse_number(text: &str) -> Result<f64, ValueError> {
    let normalized = text.trim().replace('_', "").to_ascii_lowercase();
    let (digits, scale) = [('k', 1e3), ('m', 1e6), ('g', 1e9), ('t', 1e12)]
        .into_iter()
        .find_map(|(suffix, scale)| Some((normalized.strip_suffix(suffix)?, scale)))
        .unwrap_or((&normalized, 1.0));
    parse_scaled(digits, scale).ok_or_else(|| {
        ValueError::new(format!(
            "{text:?} is not a number from 0 to {MAX_NUMBER:e}, such as 1500, 1e6 or 2.5M"
        ))
    })
}

/// Parses a number as [`parse_number`] does, and rounds it to an integer. `20.000` is an error,
/// because many locales write twenty thousand that way.
pub fn parse_count(text: &str) -> Result<u64, ValueError> {
    refuse_thousands_separator(text)?;
    parse_number(text).map(round_to_u64)
}

/// Refuses a number such as `20.000`, whose point may separate thousands.
pub fn refuse_thousands_separator(text: &str) -> Result<(), ValueError> {
    if let Some((whole, fraction)) = text.trim().split_once('.')
        && (whole.len() <= 3 && fraction.len() == 3)
        && fraction.bytes().all(|byte| byte.is_ascii_digit())
    {
        return Err(ValueError::new(format!(
            "{text:?} is ambiguous: write {whole} or {whole}{fraction}"
        )));
    }
    Ok(())
}

/// Refuses JSON or TOML with an unquoted count such as `pps = 20.000`. A deserializer sees only the
/// float, which it cannot tell from `20.0`.
pub fn check_count_literals(document: &str) -> Result<(), ValueError> {
    for key in ["pps", "bps", "rule_limit"] {
        for rest in document.split(key).skip(1) {
            if let Some(value) = rest
                .trim_start_matches(['"', '\''])
                .trim_start()
                .strip_prefix([':', '='])
            {
                let is_end = |character: char| character != '.' && !character.is_alphanumeric();
                refuse_thousands_separator(
                    value.trim_start().split(is_end).next().unwrap_or_default(),
                )?;
            }
        }
    }
    Ok(())
}

fn parse_scaled(digits: &str, scale: f64) -> Option<f64> {
    let value = digits.trim().parse::<f64>().ok()? * scale;
    (0.0..=MAX_NUMBER).contains(&value).then_some(value)
}

/// Rounds to the nearest integer, saturating at 0 and `u64::MAX`.
#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "the cast saturates"
)]
pub fn round_to_u64(value: f64) -> u64 {
    value.round() as u64
}

/// Formats a rate or count with three significant digits and an SI suffix: `2.50M`.
pub fn format_count(value: f64) -> String {
    let unit = [("T", 1e12), ("G", 1e9), ("M", 1e6), ("k", 1e3)]
        .into_iter()
        .find(|(_, scale)| value >= 0.9995 * scale);
    let Some((suffix, scale)) = unit else {
        return format!("{value:.0}");
    };
    let scaled = value / scale;
    let precision = usize::from(scaled < 99.95) + usize::from(scaled < 9.995);
    format!("{scaled:.precision$}{suffix}")
}

/// `#[serde(with)]` for a `u64` that users may write in any form of [`parse_number`].
pub mod count {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    /// Writes a plain integer.
    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(*value)
    }

    /// Reads an integer, a float or a string with a suffix.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        if !deserializer.is_human_readable() {
            return u64::deserialize(deserializer);
        }
        super::parse_count(&crate::Scalar::deserialize(deserializer)?.0).map_err(Error::custom)
    }
}

/// `#[serde(deserialize_with)]` for an optional [`count`].
pub fn deserialize_optional_count<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<u64>, D::Error> {
    #[derive(serde::Deserialize)]
    #[serde(transparent)]
    struct Count(#[serde(with = "count")] u64);

    let value: Option<Count> = serde::Deserialize::deserialize(deserializer)?;
    Ok(value.map(|count| count.0))
}

/// `#[serde(with)]` for a `Duration` that users write in seconds, with millisecond resolution.
pub mod seconds {
    use std::time::Duration;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    /// Writes seconds in text formats, as an integer where possible, and milliseconds otherwise.
    pub fn serialize<S: Serializer>(value: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            serializer.serialize_u64(crate::convert_to_millis(*value))
        } else if value.subsec_nanos() == 0 {
            serializer.serialize_u64(value.as_secs())
        } else {
            serializer.serialize_f64(value.as_secs_f64())
        }
    }

    /// Reads an integer or a float.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        if !deserializer.is_human_readable() {
            return u64::deserialize(deserializer).map(Duration::from_millis);
        }
        let text = crate::Scalar::deserialize(deserializer)?.0;
        let milliseconds = super::parse_scaled(&text, 1e3).ok_or_else(|| {
            Error::custom(format!(
                "{text:?} is not a number of seconds from 0 to 9e12"
            ))
        })?;
        Ok(Duration::from_millis(super::round_to_u64(milliseconds)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_parse_as_people_type_them() {
        for text in [
            "2500000",
            "2_500_000",
            "2.5e6",
            "2.5M",
            " 2500 k",
            "0.0025g",
        ] {
            assert_eq!(parse_count(text), Ok(2_500_000), "{text}");
        }
        for text in [
            "", "-1", "nan", "inf", "1e16", "2MM", "1,5", "20.000", "1.500",
        ] {
            assert!(parse_count(text).is_err(), "{text}");
        }
    }

    #[test]
    fn counts_format_with_three_digits() {
        let formatted = [999.0, 1e3, 25_400.0, 999_999.0, 2e9].map(format_count);
        assert_eq!(formatted, ["999", "1.00k", "25.4k", "1.00M", "2.00G"]);
    }
}
