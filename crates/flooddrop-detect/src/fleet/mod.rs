//! A site's part in the exchange between sites.
//!
//! 1. **Suspect.** A flood that gets a rule here, or would with a far lower threshold, is reported.
//! 2. **Count.** A server that hears of a key from an aggregator puts it to its site as a query.
//! 3. **Judge.** The miner scores the site's own headers that the key's suspects match, and the site
//!    counts the best suspects like candidates of its own. If the key is confirmed, they become rules.

mod counting;
mod sketch;
mod suspect;
mod table;

use flooddrop_core::{Action, Match, Prefix, RuleId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub(crate) use self::counting::FleetTally;
pub(crate) use self::sketch::RareSketch;
pub use self::suspect::Suspect;
pub(crate) use self::table::KeyTable;
use crate::NewRule;
use crate::score::{Score, Signal};

/// A site imports no match on fewer of its own samples.
pub(crate) const MIN_IMPORT_SAMPLE_COUNT: usize = 10;

/// The highest strength of [`Signal::SmallSample`] that the vote of several sites makes up for: 60 headers.
const MAX_WAIVED_STRENGTH: u64 = 70;

/// Removes the penalty for a small sample if another site `has_rule`, or if the sample suffices for a
/// vote. Either way, a rule rests on the samples of other sites too.
pub(crate) fn waive_sample_size(score: &mut Score, has_rule: bool) {
    if has_rule || score.get_strength(Signal::SmallSample) <= MAX_WAIVED_STRENGTH {
        score.set_strength(Signal::SmallSample, 0);
    }
}

/// Why sites may drop a key's suspects below their own thresholds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Confirmation {
    /// Whether some site has a rule of its own for the key.
    pub has_site_rule: bool,
    /// The excess summed over all sites, or 0 unless most of it is at sites with evidence of a flood.
    pub total_pps: u64,
}

impl Confirmation {
    /// A total of this percentage of the fleet's threshold confirms a key.
    pub(crate) const TOTAL_PERCENT: u64 = 90;

    /// Returns whether the total confirms a key with the fleet threshold `threshold_pps`.
    pub fn reaches_threshold(self, threshold_pps: u64) -> bool {
        crate::volume::scale_count(self.total_pps, 100, threshold_pps) >= Self::TOTAL_PERCENT
    }
}

/// What an aggregator knows about one destination prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyState {
    /// The key: the prefix that covers the destinations of each suspect.
    pub victim: Prefix,
    /// The matches that every site counts.
    pub suspects: Vec<Suspect>,
    /// What the sites have reported.
    pub confirmation: Confirmation,
}

impl KeyState {
    /// The most suspects of one key.
    pub const MAX_SUSPECT_COUNT: usize = 64;
    /// Their largest encoded size together.
    pub const MAX_SUSPECT_BYTES: usize = 8192;

    /// Creates the state of a key whose suspects the site already knows.
    pub(crate) const fn from_confirmation(victim: Prefix, confirmation: Confirmation) -> Self {
        Self {
            victim,
            suspects: Vec::new(),
            confirmation,
        }
    }

    /// Returns whether the suspects are valid, belong to the key and are within its limits.
    pub fn is_valid(&self) -> bool {
        let sizes = self.suspects.iter().map(Suspect::get_encoded_size);
        self.suspects.len() <= Self::MAX_SUSPECT_COUNT
            && sizes.sum::<usize>() <= Self::MAX_SUSPECT_BYTES
            && (self.suspects.iter())
                .all(|suspect| suspect.is_valid() && suspect.get_victim() == self.victim)
    }
}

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
