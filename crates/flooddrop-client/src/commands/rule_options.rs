//! The options of the commands that write rules.

use std::time::Duration;

use flooddrop_core::Mode;
use flooddrop_core::number::parse_count;

use crate::arguments::parse_duration;
use crate::rule_file::{RuleSpecification, SiteReference};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub(super) enum ActionName {
    Drop,
    Allow,
    Challenge,
    #[value(alias = "rate-limit")]
    RateLimit,
}

impl ActionName {
    pub(super) const fn as_str(self) -> &'static str {
        match self {
            Self::Drop => "drop",
            Self::Allow => "allow",
            Self::Challenge => "challenge",
            Self::RateLimit => "rate_limit",
        }
    }
}

/// The action of a rule.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct ActionOptions {
    /// What happens to matching packets [default for a new rule: drop]
    #[arg(long, ignore_case = true)]
    pub(super) action: Option<ActionName>,
    /// Rate-limit to this many packets per second per server, such as 20k
    #[arg(long, value_name = "RATE", value_parser = parse_count)]
    pub(super) pps: Option<u64>,
    /// Apply the rate limit to each source address by itself. `--per-source=false` undoes that
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub(super) per_source: Option<bool>,
}

impl ActionOptions {
    /// Returns the API's name of the action that the options ask for.
    pub(super) fn get_name(self) -> Option<&'static str> {
        let action = self.action.or(self.pps.map(|_| ActionName::RateLimit))?;
        Some(action.as_str())
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ModeName {
    Enforce,
    Observe,
}

/// The lifetime, stage and breadth of a rule.
#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct RuleOptions {
    /// Expire after this long, such as 90s, 10m or 7d [default for a new rule: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub(super) ttl: Option<Duration>,
    /// Apply only at these sites; label=VALUE is all that now have the label [default for a new rule: all]
    #[arg(long = "site", value_name = "SITE", value_delimiter = ',')]
    pub(super) sites: Vec<String>,
    /// With observe, only count what matches [default for a new rule: enforce]
    #[arg(long, ignore_case = true)]
    mode: Option<ModeName>,
    /// Permit matching a whole protected prefix, most normal traffic, the fleet's own traffic, or
    /// more than a /8 (IPv6: /16)
    #[arg(long)]
    confirm_broad: bool,
}

impl RuleOptions {
    /// Overwrites the parts of `specification` that were given as options.
    pub(super) fn apply_options(
        &self,
        action: ActionOptions,
        specification: &mut RuleSpecification,
    ) {
        if let Some(name) = action.get_name() {
            specification.action = Some(name.to_owned());
            specification.pps = action
                .pps
                .or(specification.pps.filter(|_| name == "rate_limit"));
            specification.per_source.take_if(|_| name != "rate_limit");
        }
        specification.per_source = action.per_source.or(specification.per_source);
        specification
            .action
            .get_or_insert_with(|| "drop".to_owned());
        if let Some(ttl) = self.ttl {
            specification.ttl_s = serde_json::Number::from_f64(ttl.as_secs_f64());
        }
        if !self.sites.is_empty() {
            specification.sites = self
                .sites
                .iter()
                .cloned()
                .map(SiteReference::Name)
                .collect();
        }
        if let Some(mode) = self.mode {
            specification.mode = matches!(mode, ModeName::Observe).then_some(Mode::Observe);
        }
        specification.confirm_broad |= self.confirm_broad;
    }
}
