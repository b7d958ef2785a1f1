//! The fleet's policy: what to protect, and from what rate.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::feature_level::is_default;
use crate::number::{count, deserialize_optional_count, seconds};
use crate::{FeatureLevel, Match, Prefix, SiteId, ValueError, implement_extended_serde};

/// Whether rules drop packets.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Rules drop what they match.
    #[default]
    #[serde(alias = "Enforce", alias = "ENFORCE")]
    Enforce,
    /// Rules only count what they would drop.
    #[serde(alias = "Observe", alias = "OBSERVE")]
    Observe,
}

/// The automatic rules that a site releases if their senders react to drops as clients do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReactionScope {
    /// None. The other scopes end a false rule in about a second instead of after its TTL. But they
    /// also release a flood that stops while it is dropped, or that replaces released traffic, which
    /// breaks P4. Select one where a false rule costs more than that. See `journal/reaction-test.md`.
    #[default]
    Off,
    /// Those for IP tunnels and for the replies of servers, whose floods must be written for the test.
    Peers,
    /// Also those for a service's TCP and QUIC clients, which any bot with a real stack resembles.
    All,
}

/// The default adds nothing, so that a policy without the setting has the hash that it has in
/// release 0.3.0, whose records a run of an upgrade compares.
impl Hash for ReactionScope {
    fn hash<H: Hasher>(&self, state: &mut H) {
        if !is_default(self) {
            state.write_u8(*self as u8);
        }
    }
}

/// Settings that differ at one site. An omitted setting is inherited.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteOverride {
    /// The site.
    pub site: SiteId,
    /// Replaces [`Policy::mode`].
    #[serde(default)]
    pub mode: Option<Mode>,
    /// Replaces [`Policy::threshold_pps`].
    #[serde(default, deserialize_with = "deserialize_optional_count")]
    pub threshold_pps: Option<u64>,
    /// Replaces [`Policy::threshold_bps`].
    #[serde(default, deserialize_with = "deserialize_optional_count")]
    pub threshold_bps: Option<u64>,
    /// Replaces [`Policy::overload_pps`].
    #[serde(default, deserialize_with = "deserialize_optional_count")]
    pub overload_pps: Option<u64>,
}

/// Settings that differ for destinations in one prefix. An omitted setting is inherited.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrefixOverride {
    /// The destinations.
    pub prefix: Prefix,
    /// Replaces the site's packet threshold.
    #[serde(default, deserialize_with = "deserialize_optional_count")]
    pub threshold_pps: Option<u64>,
    /// Replaces the site's bit threshold.
    #[serde(default, deserialize_with = "deserialize_optional_count")]
    pub threshold_bps: Option<u64>,
    /// Replaces the site's mode.
    #[serde(default)]
    pub mode: Option<Mode>,
}

/// The settings that the rule log distributes to every server.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Policy {
    /// The operator's address space. Automatic rules are confined to it.
    pub protected_prefixes: Vec<Prefix>,
    /// A flood is this many packets per second above the baseline of an address or prefix, summed
    /// over one site.
    #[serde(with = "count")]
    pub threshold_pps: u64,
    /// The same in bits per second. Either threshold suffices.
    #[serde(deserialize_with = "deserialize_optional_count")]
    pub threshold_bps: Option<u64>,
    /// The passed rate of one server above which inseparable excess is rate-limited.
    #[serde(with = "count")]
    pub overload_pps: u64,
    /// The most drop and rate-limit rules in the log.
    pub rule_limit: u32,
    /// How long an automatic rule lasts after its flood was last reported.
    #[serde(rename = "rule_ttl_s", with = "seconds")]
    pub rule_ttl: Duration,
    /// How long detection ignores the traffic of a withdrawn automatic rule.
    #[serde(rename = "suppress_s", with = "seconds")]
    pub suppress_duration: Duration,
    /// Whether rules drop packets.
    pub mode: Mode,
    /// Settings per site.
    pub site_overrides: Vec<SiteOverride>,
    /// Settings per destination prefix. They take precedence over those of a site, and the longest
    /// prefix that has a setting wins.
    pub prefix_overrides: Vec<PrefixOverride>,
    /// A flood is also this many excess packets per second, summed over all sites. `None` is ten
    /// times the `threshold_pps` that applies.
    #[serde(deserialize_with = "deserialize_optional_count")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet_threshold_pps: Option<u64>,
    /// The operator's load balancers. For tunnel packets from them, the inner header counts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tunnel_sources: Vec<Prefix>,
    /// The rules that the reaction test may release.
    #[serde(skip_serializing_if = "is_default")]
    pub reaction_test: ReactionScope,
}

implement_extended_serde!(
    Policy,
    leading: [protected_prefixes, threshold_pps],
    carrier: threshold_bps,
    trailing: [
        overload_pps, rule_limit, rule_ttl as Milliseconds, suppress_duration as Milliseconds,
        mode, site_overrides, prefix_overrides
    ],
    added: [tunnel_sources],
    level_4: [reaction_test] in fleet_threshold_pps
);

/// The binary form of a duration.
struct Milliseconds<T>(T);

impl Serialize for Milliseconds<&Duration> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        seconds::serialize(self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Milliseconds<Duration> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        seconds::deserialize(deserializer).map(Self)
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            protected_prefixes: Vec::new(),
            threshold_pps: 1_000_000,
            threshold_bps: None,
            overload_pps: 5_000_000,
            rule_limit: 100_000,
            rule_ttl: Duration::from_mins(1),
            suppress_duration: Duration::from_mins(10),
            mode: Mode::Enforce,
            site_overrides: Vec::new(),
            prefix_overrides: Vec::new(),
            fleet_threshold_pps: None,
            tunnel_sources: Vec::new(),
            reaction_test: ReactionScope::default(),
        }
    }
}

/// The settings in force for a site or a destination, after overrides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EffectivePolicy {
    /// See [`Policy::threshold_pps`].
    pub threshold_pps: u64,
    /// See [`Policy::threshold_bps`].
    pub threshold_bps: Option<u64>,
    /// See [`Policy::overload_pps`].
    pub overload_pps: u64,
    /// See [`Policy::mode`].
    pub mode: Mode,
}

impl Policy {
    /// Returns `rule_limit` less the 1% that is reserved for automatic rules.
    pub const fn get_operator_rule_limit(&self) -> usize {
        (self.rule_limit - self.rule_limit / 100) as usize
    }

    /// Removes `mode=enforce` from every site and prefix, where it would precede the fleet's mode.
    pub fn remove_enforce_overrides(&mut self) {
        let remove_mode =
            |mode: &mut Option<Mode>| mode.take_if(|mode| *mode == Mode::Enforce).is_some();
        self.site_overrides.retain_mut(|entry| {
            !remove_mode(&mut entry.mode)
                || entry
                    .threshold_pps
                    .or(entry.threshold_bps)
                    .or(entry.overload_pps)
                    .is_some()
        });
        self.prefix_overrides.retain_mut(|entry| {
            !remove_mode(&mut entry.mode) || entry.threshold_pps.or(entry.threshold_bps).is_some()
        });
    }

    /// The most entries in each of the policy's lists.
    pub const MAX_LIST_LENGTH: usize = 10_000;
    /// The largest `rule_limit`: a million operator's rules, and a quota of 100,000 for one site.
    pub const MAX_RULE_LIMIT: u32 = 1_200_000;
    /// The largest `rule_limit` below feature level 4.
    pub const MAX_LEVEL_3_RULE_LIMIT: u32 = 1_000_000;
    /// The default of `fleet_threshold_pps`, as a multiple of a destination's `threshold_pps`.
    pub const FLEET_THRESHOLD_FACTOR: u64 = 10;

    /// Returns whether the protected prefixes together cover `destination`.
    pub fn is_protected(&self, destination: &Prefix) -> bool {
        self.protects_match(&Match::from_destination(*destination))
    }

    /// Returns whether the protected prefixes together cover every destination of `matcher`.
    pub fn protects_match(&self, matcher: &Match) -> bool {
        covers_destinations(&self.protected_prefixes, matcher)
    }

    /// Returns the settings at `site` for destinations that have no prefix override.
    pub fn resolve_site(&self, site: SiteId) -> EffectivePolicy {
        let entry = self.site_overrides.iter().find(|entry| entry.site == site);
        EffectivePolicy {
            threshold_pps: entry
                .and_then(|entry| entry.threshold_pps)
                .unwrap_or(self.threshold_pps),
            threshold_bps: entry
                .and_then(|entry| entry.threshold_bps)
                .or(self.threshold_bps),
            overload_pps: entry
                .and_then(|entry| entry.overload_pps)
                .unwrap_or(self.overload_pps),
            mode: entry.and_then(|entry| entry.mode).unwrap_or(self.mode),
        }
    }

    /// Returns the settings at `site` for `destination`, from the overrides that cover all of it.
    pub fn resolve_destination(&self, site: SiteId, destination: &Prefix) -> EffectivePolicy {
        let mut covering: Vec<_> = self
            .prefix_overrides
            .iter()
            .filter(|entry| entry.prefix.covers(destination))
            .collect();
        covering.sort_by_key(|entry| entry.prefix.length());
        covering
            .into_iter()
            .fold(self.resolve_site(site), |inherited, entry| {
                EffectivePolicy {
                    threshold_pps: entry.threshold_pps.unwrap_or(inherited.threshold_pps),
                    threshold_bps: entry.threshold_bps.or(inherited.threshold_bps),
                    mode: entry.mode.unwrap_or(inherited.mode),
                    ..inherited
                }
            })
    }

    /// Returns the excess, summed over all sites, from which `site` treats traffic to
    /// `destination` as a flood.
    pub fn resolve_fleet_threshold_pps(&self, site: SiteId, destination: &Prefix) -> u64 {
        self.fleet_threshold_pps.unwrap_or_else(|| {
            self.resolve_destination(site, destination)
                .threshold_pps
                .saturating_mul(Self::FLEET_THRESHOLD_FACTOR)
        })
    }

    /// Returns the lowest feature level that can store this policy.
    pub const fn get_required_level(&self) -> FeatureLevel {
        if self.rule_limit > Self::MAX_LEVEL_3_RULE_LIMIT
            || !matches!(self.reaction_test, ReactionScope::Off)
        {
            return FeatureLevel::V4;
        }
        FeatureLevel::select_v2_if(
            self.fleet_threshold_pps.is_some() || !self.tunnel_sources.is_empty(),
        )
    }

    /// Checks every setting against its limits.
    pub fn validate(&self) -> Result<(), ValueError> {
        const WEEK_S: f64 = 604_800.0;
        for (key, length) in [
            (
                "the length of protected_prefixes",
                self.protected_prefixes.len(),
            ),
            ("the length of tunnel_sources", self.tunnel_sources.len()),
            ("the length of site_overrides", self.site_overrides.len()),
            (
                "the length of prefix_overrides",
                self.prefix_overrides.len(),
            ),
        ] {
            check_range(key, &length, &(0..=Self::MAX_LIST_LENGTH))?;
        }
        check_range(
            "fleet_threshold_pps",
            &self.fleet_threshold_pps.unwrap_or(1),
            &(1..=u64::MAX),
        )?;
        check_range("rule_limit", &self.rule_limit, &(1..=Self::MAX_RULE_LIMIT))?;
        check_range("rule_ttl_s", &self.rule_ttl.as_secs_f64(), &(1.0..=WEEK_S))?;
        check_range(
            "suppress_s",
            &self.suppress_duration.as_secs_f64(),
            &(0.0..=WEEK_S),
        )?;
        check_unique(
            "site_overrides",
            self.site_overrides.iter().map(|entry| entry.site),
        )?;
        check_unique(
            "prefix_overrides",
            self.prefix_overrides.iter().map(|entry| entry.prefix),
        )?;
        check_rates(
            &"the fleet",
            [
                Some(self.threshold_pps),
                self.threshold_bps,
                Some(self.overload_pps),
            ],
        )?;
        for entry in &self.site_overrides {
            let rates = [entry.threshold_pps, entry.threshold_bps, entry.overload_pps];
            check_rates(&format_args!("site {}", entry.site), rates)?;
        }
        for entry in &self.prefix_overrides {
            check_rates(
                &entry.prefix,
                [entry.threshold_pps, entry.threshold_bps, None],
            )?;
        }
        Ok(())
    }
}

/// Returns whether `matcher` has a `dst_addr`, and `prefixes` together cover it.
pub fn covers_destinations<'a>(
    prefixes: impl IntoIterator<Item = &'a Prefix>,
    matcher: &Match,
) -> bool {
    let Some((destination, range)) = matcher.dst_addr.zip(matcher.get_address_ranges()[0]) else {
        return false;
    };
    let overlapping = prefixes
        .into_iter()
        .filter(|prefix| prefix.overlaps(&destination));
    let mut intervals: Vec<_> = overlapping
        .map(|prefix| (prefix.bits(), prefix.bits() | !prefix.mask()))
        .collect();
    intervals.sort_unstable();
    let [mut first_uncovered, last] = range.bounds();
    for (start, end) in intervals {
        if start > first_uncovered {
            return false;
        }
        if end >= last {
            return true;
        }
        first_uncovered = first_uncovered.max(end + 1);
    }
    false
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: &T,
    range: &RangeInclusive<T>,
) -> Result<(), ValueError> {
    range.contains(value).then_some(()).ok_or_else(|| {
        ValueError::new(format!(
            "{key} is {value}, but must be from {} to {}",
            range.start(),
            range.end()
        ))
    })
}

fn check_rates(scope: &dyn Display, rates: [Option<u64>; 3]) -> Result<(), ValueError> {
    let keys = ["threshold_pps", "threshold_bps", "overload_pps"];
    match rates.iter().position(|rate| *rate == Some(0)) {
        Some(index) => Err(ValueError::new(format!(
            "{} of {scope} is 0, but must be at least 1",
            keys[index]
        ))),
        None => Ok(()),
    }
}

fn check_unique<T: Copy + Ord + Display>(
    key: &str,
    mut values: impl Iterator<Item = T>,
) -> Result<(), ValueError> {
    let mut seen = BTreeSet::new();
    match values.find(|value| !seen.insert(*value)) {
        Some(value) => Err(ValueError::new(format!("{key} lists {value} twice"))),
        None => Ok(()),
    }
}
