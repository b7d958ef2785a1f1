//! A site's part in the exchange between sites.
//!
//! 1. **Suspect.** A flood that gets a rule here, or would with a far lower threshold, is reported.
//! 2. **Count.** A server that hears of a key from an aggregator puts it to its site as a query.
//! 3. **Judge.** The miner scores the site's own headers that the key's suspects match, and the site
//!    counts the best suspects like candidates of its own. If the key is confirmed, they become rules.

mod counting;
mod sketch;
mod suspect_index;
mod table;

use flooddrop_core::{Action, Match, Prefix, RuleId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub(crate) use self::sketch::RareSketch;
pub(crate) use self::table::{AcceptedMatch, KeyTable};
use crate::rules::NewRule;
use crate::suspect::Suspect;

/// One site's measurement of the union of a key's suspects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCount {
    /// The matching rate less its baseline, dropped packets included.
    pub excess_pps: i64,
    /// The fleet threshold that applies to the key at this site.
    pub threshold_pps: u64,
    /// Whether the site's own samples show a flood.
    pub has_evidence: bool,
}

/// What a site reports to the aggregators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// The site receives this flood.
    Suspect(Suspect),
    /// The site has counted a key.
    Count(Prefix, KeyCount),
}

/// The part of a round's outcome that concerns the exchange between sites.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FleetDecision {
    /// What this server sends, if it is a delegate.
    pub findings: Vec<Finding>,
    /// Confirmed matches that have passed this site's tests.
    pub imports: Vec<(NewRule, ImportCause)>,
    /// Local rules that continue only because another site has a rule. They are not renewed in the log.
    pub local_renewals: Vec<RuleId>,
}

impl FleetDecision {
    /// Reports `matches` as suspects, as few for each action as their size allows.
    pub(crate) fn report_matches<'a>(
        &mut self,
        matches: impl Iterator<Item = (Action, &'a Match)>,
        has_rule: bool,
    ) {
        for (action, group) in &matches.sorted().chunk_by(|(action, _)| *action) {
            let matches = group.map(|(_, matcher)| matcher).collect_vec();
            self.findings.extend(
                Suspect::from_matches(action, &matches, has_rule)
                    .into_iter()
                    .map(Finding::Suspect),
            );
        }
    }
}

/// What confirmed an imported rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportCause {
    /// Another site has a rule, and proposes it to the log itself.
    SiteRule,
    /// The total over all sites. The rule is proposed to the log.
    FleetTotal,
}

impl ImportCause {
    /// Returns the `reason` in the author of such a rule.
    pub const fn get_reason(self) -> &'static str {
        match self {
            Self::SiteRule => "imported: another site has a rule for this flood",
            Self::FleetTotal => "imported: the total over all sites reached fleet_threshold_pps",
        }
    }

    /// Returns the cause of `rule`, if it was imported.
    pub fn from_rule(rule: &flooddrop_core::Rule) -> Option<Self> {
        let reason = rule.author.reason.as_deref()?;
        [Self::SiteRule, Self::FleetTotal]
            .into_iter()
            .find(|cause| cause.get_reason() == reason)
    }
}
