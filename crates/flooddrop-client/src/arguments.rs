//! Arguments that several commands share.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{env, fmt};

use anyhow::{Context, Result, bail, ensure};
use flooddrop_core::{AddressRange, Match};

use crate::query::QueryParameters;

/// The context of an error in arguments that the command parses itself.
#[derive(Debug)]
pub struct UsageError(pub(crate) String);

impl fmt::Display for UsageError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Who makes a change, and why.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct WriteOptions {
    /// Why, for the history
    #[arg(long, value_name = "TEXT", value_parser = parse_text::<256>)]
    pub(crate) reason: Option<String>,
    /// Who, for the history. A named token's own name replaces it [default: the login name]
    #[arg(long, value_name = "NAME", value_parser = parse_text::<64>)]
    user: Option<String>,
    /// Makes a repeat of the same command return the first outcome
    #[arg(long, value_name = "KEY", value_parser = parse_text::<1024>)]
    idempotency_key: Option<String>,
    /// Extends the idempotency key, if the command sends several requests.
    #[arg(skip)]
    pub(crate) part: String,
    /// Identifies the command, if its request depends on the current state or time.
    #[arg(skip)]
    pub(crate) fingerprint: Option<String>,
    /// Makes the agent only check the request.
    #[arg(skip)]
    pub(crate) is_dry_run: bool,
}

pub(crate) fn parse_text<const MAX_BYTES: usize>(text: &str) -> Result<String> {
    ensure!(
        text.len() <= MAX_BYTES,
        "it has {} bytes, but the limit is {MAX_BYTES}",
        text.len()
    );
    Ok(text.to_owned())
}

impl WriteOptions {
    pub(crate) fn from_reason(reason: &str) -> Self {
        Self {
            reason: Some(reason.to_owned()),
            ..Self::default()
        }
    }

    pub(crate) const fn has_idempotency_key(&self) -> bool {
        self.idempotency_key.is_some()
    }

    pub(crate) fn get_idempotency_key(&self) -> &str {
        static RANDOM_KEY: LazyLock<String> =
            LazyLock::new(|| format!("{:032x}", rand::random::<u128>()));
        self.idempotency_key.as_ref().unwrap_or(&RANDOM_KEY)
    }

    /// Returns the options for the request `name`, one of several that the command sends.
    pub(crate) fn for_part(&self, name: impl fmt::Display) -> Self {
        Self {
            part: format!("/{name}"),
            ..self.clone()
        }
    }

    /// Makes the log compare `arguments` in place of the request, to recognize a repeat.
    pub(crate) fn with_fingerprint(&self, arguments: &serde_json::Value) -> Self {
        Self {
            fingerprint: Some(flooddrop_config::compute_list_digest(arguments)),
            ..self.clone()
        }
    }

    pub(crate) fn get_user(&self) -> Option<String> {
        self.user.clone().or_else(get_login_name)
    }
}

pub(crate) fn get_login_name() -> Option<String> {
    ["SUDO_USER", "USER", "LOGNAME"]
        .into_iter()
        .find_map(|name| env::var(name).ok())
}

/// The time range of a search.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct IntervalOptions {
    /// From this age (2h) or UTC time (2027-01-08T14:30)
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u128>,
    /// Up to this age or UTC time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u128>,
}

impl IntervalOptions {
    pub(crate) fn build_query(self) -> QueryParameters {
        QueryParameters::default()
            .with_optional("since_unix_ms", self.since)
            .with_optional("until_unix_ms", self.until)
    }
}

/// Parses `FIELD=VALUE` terms. A bare address, prefix or range is the source.
pub(crate) fn parse_match_terms(terms: &[String]) -> Result<Match> {
    // An unset shell variable must not remove a condition.
    if terms.iter().any(|term| {
        term.trim_matches(|character: char| character.is_whitespace() || character == ',')
            .is_empty()
    }) {
        bail!(UsageError("a FIELD=VALUE argument is empty".to_owned()));
    }
    let name_field = |term: &String| {
        if term.parse::<AddressRange>().is_ok() {
            format!("src_addr={term}")
        } else {
            term.clone()
        }
    };
    terms
        .iter()
        .map(name_field)
        .collect::<Vec<_>>()
        .join(" ")
        .parse::<Match>()
        .and_then(|matcher| matcher.refuse_mapped_addresses().map(|()| matcher))
        .with_context(|| UsageError("invalid FIELD=VALUE arguments".to_owned()))
}

/// Parses a duration such as `10m` or `1h 30m`. A bare number is seconds.
pub(crate) fn parse_duration(text: &str) -> Result<Duration> {
    flooddrop_core::number::refuse_thousands_separator(text)?;
    let seconds = text
        .parse()
        .ok()
        .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    ensure!(
        !text
            .split(|character: char| !character.is_alphabetic())
            .any(|unit| unit == "M"),
        "{text:?} is ambiguous: write m for minutes, or d for days"
    );
    seconds
        .or_else(|| humantime::parse_duration(&text.to_ascii_lowercase()).ok())
        .with_context(|| format!("{text:?} is not a duration, such as 90s, 10m, 2h or 7d"))
}

/// Parses a UTC date or time, or a duration before now, into Unix milliseconds.
pub(crate) fn parse_time(text: &str) -> Result<u128> {
    // No age in seconds is this large: it would be over 30 years.
    const MIN_UNIX_TIME: f64 = 1e9;
    ensure!(
        !text
            .parse()
            .is_ok_and(|number: f64| number >= MIN_UNIX_TIME),
        "{text} may be a Unix time, but a number is an age in seconds; write a UTC time such as 2027-01-08T14:30"
    );
    let time = ["", ":00", " 00:00:00"]
        .into_iter()
        .find_map(|suffix| humantime::parse_rfc3339_weak(&format!("{text}{suffix}")).ok())
        .or_else(|| {
            SystemTime::now().checked_sub(parse_duration(text.trim_end_matches(" ago")).ok()?)
        })
        .with_context(|| {
            format!(
                "{text:?} is neither an age such as 2h, nor a UTC time such as 2027-01-08T14:30"
            )
        })?;
    Ok(time
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_millis())
}

/// Checks a name or ID that becomes a segment of a URL path.
pub(crate) fn parse_path_segment(text: &str) -> Result<String> {
    let is_valid =
        |character: char| character.is_ascii_alphanumeric() || "._@-".contains(character);
    ensure!(
        !text.is_empty() && text.chars().all(is_valid),
        "expected letters, digits, '.', '_', '@' and '-'"
    );
    Ok(text.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_and_times_parse_as_people_type_them() {
        for text in ["600", "600s", "10m", "10 MIN", "9m 60s"] {
            assert_eq!(
                parse_duration(text).unwrap(),
                Duration::from_mins(10),
                "{text}"
            );
        }
        assert!(parse_duration("-1").is_err() && parse_duration("1M").is_err());
        assert!(parse_time("1799500000").is_err());
        for text in ["1970-01-02", "1970-01-02 00:00", "1970-01-02T00:00:00Z"] {
            assert_eq!(parse_time(text).unwrap(), 86_400_000, "{text}");
        }
    }
}
