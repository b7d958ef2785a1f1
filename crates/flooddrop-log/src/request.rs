//! What agents ask of the log.

pub(crate) mod upload;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{
    Action, ConnectionSet, Evidence, FeatureLevel, Field, Match, Mode, NameFormat, PacketHeader,
    Policy, ReactionScope, Revision, RuleId, ServerId, SiteId, implement_extended_serde, protocol,
};
use serde::{Deserialize, Serialize};

use self::upload::{PartId, RulePart, UploadKind};
use crate::{DirectoryOperation, Refusal, RefusalKind, SiteSizes, TokenSpec};

pub(crate) const SPARES_ESTABLISHED_REASON: &str = "spares established connections";
/// The longest name of a feed, a token or a factor of evidence.
const MAX_NAME_BYTES: usize = 64;
const NAME_FORMAT: NameFormat = NameFormat {
    max_bytes: MAX_NAME_BYTES,
    punctuation: "._@-",
};

/// A rule as an operator writes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RuleSpec {
    /// What happens to matching packets.
    pub action: Action,
    /// The packets that the rule applies to.
    pub matcher: Match,
    /// The time from this write to the expiry. `None` is no expiry.
    pub ttl: Option<Duration>,
    /// Whether the operator accepts a match for which [`Match::is_broad`] holds.
    pub confirm_broad: bool,
    /// `Observe` makes the rule only count.
    pub mode: Mode,
    /// The only sites at which the rule applies. Empty means every site.
    pub sites: Vec<SiteId>,
}

implement_extended_serde!(
    RuleSpec,
    leading: [action, matcher],
    carrier: ttl,
    trailing: [confirm_broad],
    added: [mode, sites]
);

impl RuleSpec {
    /// The longest `ttl`: 100 years.
    pub const MAX_TTL: Duration = Duration::from_hours(100 * 365 * 24);
    /// The most `sites`.
    pub const MAX_SITES: usize = 1024;

    /// Creates a rule with no expiry and no confirmation of a broad match.
    pub const fn new(action: Action, matcher: Match) -> Self {
        Self {
            action,
            matcher,
            ttl: None,
            confirm_broad: false,
            mode: Mode::Enforce,
            sites: Vec::new(),
        }
    }

    /// Checks everything that does not depend on the log's state.
    pub fn validate(&self) -> Result<(), Refusal> {
        self.matcher.validate()?;
        if self.matcher.is_broad() && !self.confirm_broad {
            return Err(RefusalKind::Invalid.with_message(format!(
                "the match \"{}\" has no prefix of at least /8 (IPv6: /16), so it needs confirm_broad",
                self.matcher
            )));
        }
        if let (Action::Allow, Some(condition)) = (self.action, find_deferred_name(&self.matcher)) {
            return Err(RefusalKind::Invalid.with_message(format!(
                "{condition} does not apply to action allow, because an allowlist entry must \
                 decide by the header alone"
            )));
        }
        if self.action.get_pps() == Some(0) {
            return Err(RefusalKind::Invalid.with_message("pps is 0, but must be at least 1"));
        }
        let protocols = self.matcher.get_range(Field::Protocol);
        if self.action == Action::Challenge
            && protocols.is_some_and(|range| !range.contains(protocol::TCP.into()))
        {
            return Err(RefusalKind::Invalid.with_message(format!(
                "action challenge applies to TCP, which the match \"{}\" excludes",
                self.matcher
            )));
        }
        if (self.action, self.mode) == (Action::Allow, Mode::Observe) {
            return Err(
                RefusalKind::Invalid.with_message("mode observe does not apply to action allow")
            );
        }
        if self.sites.len() > Self::MAX_SITES {
            return Err(RefusalKind::Invalid.with_message(format!(
                "sites has {} entries, but the limit is {}",
                self.sites.len(),
                Self::MAX_SITES
            )));
        }
        validate_ttl(self.ttl)
    }

    /// Validates each of `specs`, and names the index of the first invalid one.
    pub(crate) fn validate_all(specs: &[Self]) -> Result<(), Refusal> {
        Self::validate_from(0, specs)
    }

    /// Like [`Self::validate_all`], for the part of a list that starts at `first_index`.
    pub(crate) fn validate_from(first_index: usize, specs: &[Self]) -> Result<(), Refusal> {
        (first_index..).zip(specs).try_for_each(|(index, spec)| {
            spec.validate().map_err(|refusal| {
                refusal
                    .kind
                    .with_message(format!("rules[{index}]: {refusal}"))
            })
        })
    }

    /// Returns `sites` as a rule stores them: ascending, without duplicates.
    pub(crate) fn get_sorted_sites(&self) -> Vec<SiteId> {
        let mut sites = self.sites.clone();
        sites.sort_unstable();
        sites.dedup();
        sites
    }

    fn find_level_4_feature(&self) -> Option<&'static str> {
        find_deferred_name(&self.matcher).or(self.action.is_per_source().then_some("per_source"))
    }

    fn find_level_2_feature(&self) -> Option<&'static str> {
        let is_staged = self.mode == Mode::Observe || !self.sites.is_empty();
        find_level_2_feature(self.action, &self.matcher)
            .or(is_staged.then_some("a rule with sites or mode"))
    }
}

/// Returns the name of a condition of `matcher` that a header does not decide.
pub(crate) fn find_deferred_name(matcher: &Match) -> Option<&'static str> {
    matcher.get_deferred().find_name()
}

fn find_level_2_feature(action: Action, matcher: &Match) -> Option<&'static str> {
    if action == Action::Challenge {
        return Some("action challenge");
    }
    (matcher.connection.is_some() || matcher.spares_opening)
        .then_some("a match on connection state")
}

pub(crate) fn validate_ttl(ttl: Option<Duration>) -> Result<(), Refusal> {
    match ttl {
        Some(ttl) if ttl.is_zero() || ttl > RuleSpec::MAX_TTL => Err(RefusalKind::Invalid
            .with_message(format!(
                "ttl_s is {}, but must be above 0 and at most {}",
                ttl.as_secs_f64(),
                RuleSpec::MAX_TTL.as_secs()
            ))),
        _ => Ok(()),
    }
}

/// Checks the name of a feed or a token. `kind` says which, for the message.
pub fn validate_name(kind: &str, name: &str) -> Result<(), Refusal> {
    (NAME_FORMAT.validate_name(kind, name))
        .map_err(|error| RefusalKind::Invalid.with_message(error.to_string()))
}

/// A site's report of a flood. It creates an automatic rule, or renews one that covers it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Proposal {
    /// The flood's packets. The destination must lie in a protected prefix.
    pub matcher: Match,
    /// The requested lifetime. It is clamped to between 1 and [`Self::MAX_TTL_MULTIPLE`] times the
    /// policy's `rule_ttl`.
    pub ttl: Duration,
    /// What the site measured.
    pub evidence: Option<Arc<Evidence>>,
    /// `Drop` or `Challenge`.
    pub action: Action,
    /// A uniform sample of the flood, which shows whether other sites' rules leak at this site.
    /// If it is empty, the evidence's example headers are used.
    pub sampled_headers: Vec<PacketHeader>,
}

implement_extended_serde!(
    Proposal,
    leading: [matcher, ttl],
    carrier: evidence,
    trailing: [],
    added: [action, sampled_headers]
);

impl Proposal {
    /// How far repeated pulses can lengthen the policy's `rule_ttl`.
    pub const MAX_TTL_MULTIPLE: u32 = 16;
    /// Only this many `sampled_headers` are used.
    pub const MAX_SAMPLED_HEADERS: usize = 128;

    /// Creates the proposal of a drop rule with the policy's TTL and no evidence.
    pub const fn new(matcher: Match) -> Self {
        Self {
            matcher,
            ttl: Duration::ZERO,
            evidence: None,
            action: Action::Drop,
            sampled_headers: Vec::new(),
        }
    }

    /// Returns the sampled headers that `matcher` matches.
    pub(crate) fn iter_flood_headers(&self) -> impl Iterator<Item = &PacketHeader> {
        let headers = match &self.evidence {
            Some(evidence) if self.sampled_headers.is_empty() => &evidence.example_headers,
            _ => &self.sampled_headers,
        };
        headers
            .iter()
            .take(Self::MAX_SAMPLED_HEADERS)
            .filter(|header| self.matcher.matches(header))
    }

    /// Replaces the condition that spares established connections, which a log at feature level 1
    /// cannot store, with a reason that [`crate::EncodedRule::decode_enforced`] turns back into it.
    /// To the first release every packet's state is `unknown`, so the rule is no wider there.
    pub(crate) fn take_connection_as_reason(&mut self) -> Option<Arc<str>> {
        let connection = self
            .matcher
            .connection
            .take_if(|states| *states == ConnectionSet::NOT_ESTABLISHED);
        connection.map(|_| SPARES_ESTABLISHED_REASON.into())
    }

    /// Removes what a log at `level` cannot decode, if that leaves the rule's effect unchanged.
    pub(crate) fn adapt_to_level(&mut self, level: FeatureLevel) {
        self.sampled_headers.truncate(Self::MAX_SAMPLED_HEADERS);
        if level == FeatureLevel::V1 {
            self.sampled_headers.clear();
            if let Some(evidence) = &mut self.evidence {
                Arc::make_mut(evidence).factors.clear();
            }
        }
    }

    /// Returns the part of the evidence that a log at `level` stores, and sends to every server.
    pub(crate) fn build_stored_evidence(&self, level: FeatureLevel) -> Option<Arc<Evidence>> {
        let (max_header_count, max_factor_count) = if level == FeatureLevel::V1 {
            (16, 0)
        } else {
            (1, 16)
        };
        let mut evidence = Evidence::clone(self.evidence.as_ref()?);
        evidence.example_headers.truncate(max_header_count);
        evidence
            .factors
            .retain(|factor| factor.name.len() <= MAX_NAME_BYTES);
        evidence.factors.truncate(max_factor_count);
        Some(evidence.into())
    }
}

/// One atomic request. All but `Propose` and `Retract` need the operator's token.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Creates or renews an automatic rule.
    Propose(Proposal),
    /// Creates an operator's rule.
    Create(RuleSpec),
    /// Replaces a live rule. An automatic rule becomes the operator's.
    Update(RuleId, RuleSpec),
    /// Ends a live global rule. For an automatic rule it starts a suppression.
    Withdraw(RuleId),
    /// Creates all of the rules, with consecutive IDs, or none.
    Import(Vec<RuleSpec>),
    /// Replaces the policy.
    SetPolicy {
        /// The new policy.
        policy: Arc<Policy>,
        /// If set, the required value of [`crate::LogState::policy_revision`].
        if_match: Option<Revision>,
    },
    /// Withdraws a local rule: starts a suppression of its match, and withdraws the automatic
    /// rules that cover it or that it covers.
    Suppress(RuleId, Match),
    /// Ends the suppression for one withdrawn rule, or all suppressions.
    ClearSuppression(Option<RuleId>),
    /// Revokes (`true`) or reinstates (`false`) a server's credential.
    SetRevoked(ServerId, bool),
    /// Tells every diverged agent to replace its state with this log's.
    AdoptLog {
        /// The current wall-clock time, which orders adoptions across logs.
        unix_ms: u64,
    },
    /// Raises the feature level, irreversibly. A node of a release that lacks the level stops
    /// following the log, so every node must be upgraded first.
    RaiseFeatureLevel(FeatureLevel),
    /// Makes the feed's rules equal `rules`, by writing only the difference. No rules removes it.
    ReplaceFeed {
        /// The feed.
        name: Arc<str>,
        /// All of its rules.
        rules: Vec<RuleSpec>,
    },
    /// Creates a named token. Only the fleet's own operator token may do so.
    CreateToken(TokenSpec),
    /// Deletes a named token.
    RevokeToken(Arc<str>),
    /// Commits what follows from the inventory, unless the log has a later generation of it.
    SetInventory {
        /// The sizes, and the inventory's generation.
        site_sizes: SiteSizes,
        /// The entries of [`crate::CONTROL_FEED`].
        control_allowlist: Vec<Match>,
    },
    /// Like `Import`, and also adds to each feed the entries that it lacks. It ends no rule.
    ImportWithFeeds {
        /// The rules of no feed.
        rules: Vec<RuleSpec>,
        /// The entries of each feed.
        feeds: BTreeMap<Arc<str>, Vec<RuleSpec>>,
    },
    /// Blackholes an address at the sites' routers, or replaces the TTL of its blackhole.
    AddBlackhole {
        /// The address.
        address: IpAddr,
        /// The time from this write to the end.
        ttl: Duration,
    },
    /// Ends the blackhole of an address.
    RemoveBlackhole(IpAddr),
    /// Stores a part of a long list, which has no effect yet. A [`crate::LogClient`] cuts lists itself.
    UploadPart(RulePart),
    /// Runs the operation whose rules are those of `parts`.
    CommitUpload {
        /// The operation.
        kind: UploadKind,
        /// Its parts, in order.
        parts: Vec<PartId>,
    },
    /// Changes the fleet's directory or its invitations.
    Directory(Box<DirectoryOperation>),
    /// Lets the long lists and the overdue expiries write this many changes. The leader issues it.
    ContinueLists(usize),
    /// Ends an automatic rule after [`crate::RETRACTION_DELAY`], unless a site renews it meanwhile.
    Retract(RuleId),
    /// Creates a set of source addresses, or replaces all of its addresses.
    ReplaceSet(crate::SetSpec),
    /// Removes a set that no rule refers to.
    RemoveSet(Arc<str>),
    /// Commits the public keys of the fleet's operator tokens. The leader issues it.
    SetOperatorKeys(Arc<[crate::TokenVerifier]>),
}

impl Operation {
    /// A replica stops at a committed operation with this variant index or a higher one.
    pub(crate) const VARIANT_COUNT: u32 = 26;

    /// Returns whether an agent's own credential is insufficient.
    pub const fn needs_operator_token(&self) -> bool {
        !matches!(self, Self::Propose(_) | Self::Retract(_))
    }

    /// Refuses an operation that uses a feature which a log at `level` lacks.
    pub fn check_feature_level(&self, level: FeatureLevel) -> Result<(), Refusal> {
        let refuse_feature = |feature: &str, required: FeatureLevel| {
            Err(RefusalKind::Invalid.with_message(format!(
                "{feature} needs feature level {required}, but the rule log is at level {level}; \
                 upgrade every node, then raise the level"
            )))
        };
        let feature = match self {
            Self::RaiseFeatureLevel(target) if *target > FeatureLevel::LATEST => {
                return Err(RefusalKind::Invalid.with_message(format!(
                    "the feature level is {target}, but this release supports at most {}",
                    FeatureLevel::LATEST
                )));
            }
            Self::ImportWithFeeds { .. } if level < FeatureLevel::V3 => {
                return refuse_feature("an import into feeds", FeatureLevel::V3);
            }
            Self::Directory(_) if level < FeatureLevel::V4 => {
                return refuse_feature("a change to the directory", FeatureLevel::V4);
            }
            Self::AddBlackhole { .. } | Self::RemoveBlackhole(_) if level < FeatureLevel::V4 => {
                return refuse_feature("a blackhole", FeatureLevel::V4);
            }
            Self::SetOperatorKeys(_) if level < FeatureLevel::V4 => {
                return refuse_feature("a public key of the operator token", FeatureLevel::V4);
            }
            Self::Retract(_) if level < FeatureLevel::V4 => {
                return refuse_feature("a retraction", FeatureLevel::V4);
            }
            Self::ReplaceSet(_) | Self::RemoveSet(_) if level < FeatureLevel::V4 => {
                return refuse_feature("a set", FeatureLevel::V4);
            }
            Self::CreateToken(spec)
                if level < FeatureLevel::V4
                    && let Some(feature) = spec.find_level_4_feature() =>
            {
                return refuse_feature(feature, FeatureLevel::V4);
            }
            Self::UploadPart(_) | Self::CommitUpload { .. } | Self::ContinueLists(_)
                if level < FeatureLevel::V4 =>
            {
                return refuse_feature("an import in parts", FeatureLevel::V4);
            }
            Self::SetPolicy { policy, .. }
                if level < FeatureLevel::V4 && policy.get_required_level() == FeatureLevel::V4 =>
            {
                let feature = match policy.reaction_test {
                    ReactionScope::Off => {
                        format!("a rule_limit above {}", Policy::MAX_LEVEL_3_RULE_LIMIT)
                    }
                    _ => "a reaction_test other than off".to_owned(),
                };
                return refuse_feature(&feature, FeatureLevel::V4);
            }
            _ if level < FeatureLevel::V4
                && let Some(feature) =
                    self.iter_specs().find_map(RuleSpec::find_level_4_feature) =>
            {
                return refuse_feature(feature, FeatureLevel::V4);
            }
            Self::Propose(Proposal { matcher, .. }) | Self::Suppress(_, matcher)
                if let Some(condition) = find_deferred_name(matcher) =>
            {
                return Err(RefusalKind::Invalid
                    .with_message(format!("an automatic rule cannot have {condition}")));
            }
            _ if level >= FeatureLevel::V2 => None,
            Self::Propose(proposal) => find_level_2_feature(proposal.action, &proposal.matcher),
            Self::Create(spec) | Self::Update(_, spec) => spec.find_level_2_feature(),
            Self::Import(specs) => specs.iter().find_map(RuleSpec::find_level_2_feature),
            Self::SetPolicy { policy, .. } if policy.get_required_level() > level => {
                Some("a policy with fleet_threshold_pps or tunnel_sources")
            }
            Self::ReplaceFeed { .. } => Some("a feed"),
            Self::CreateToken(_) | Self::RevokeToken(_) => Some("a named token"),
            Self::SetInventory { .. } => Some("the inventory"),
            _ => None,
        };
        feature.map_or(Ok(()), |feature| refuse_feature(feature, FeatureLevel::V2))
    }

    /// Returns the operator's rules that the operation writes.
    pub fn iter_specs(&self) -> impl Iterator<Item = &RuleSpec> {
        let (specs, feeds) = match self {
            Self::Create(spec) | Self::Update(_, spec) => (std::slice::from_ref(spec), None),
            Self::Import(rules) | Self::ReplaceFeed { rules, .. } => (&rules[..], None),
            Self::ImportWithFeeds { rules, feeds } => (&rules[..], Some(feeds)),
            _ => (&[][..], None),
        };
        specs
            .iter()
            .chain(feeds.into_iter().flat_map(BTreeMap::values).flatten())
    }

    pub(crate) fn get_priority(&self) -> Priority {
        /// A longer list would delay the withdrawals behind it.
        const MAX_URGENT_SPECS: usize = 10_000;
        let is_urgent = |(index, spec): (usize, &RuleSpec)| {
            spec.action == Action::Allow && index < MAX_URGENT_SPECS
        };
        match self {
            Self::Propose(_) | Self::Retract(_) => Priority::Automatic,
            Self::UploadPart(_) => Priority::Upload,
            Self::CommitUpload { .. } | Self::ReplaceSet(_) => Priority::Routine,
            // It only carries an agent's refusal to the log.
            Self::Import(specs) if specs.is_empty() => Priority::Routine,
            _ if self.iter_specs().enumerate().all(is_urgent) => Priority::Urgent,
            _ => Priority::Routine,
        }
    }
}

/// Each class has its own queue limits, so overload in one refuses nothing in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// An operator's request that can stop a drop: a withdrawal, an allowlist entry, the policy.
    Urgent,
    /// Proposals.
    Automatic,
    /// An operator's other rules.
    Routine,
    /// The parts of a long list. The leader serves them as routine writes.
    Upload,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_write_of_only_allowlist_entries_is_urgent() {
        use Action::{Allow, Drop};
        for (actions, expected) in [
            (vec![Allow; 2], Priority::Urgent),
            (vec![Drop, Allow], Priority::Routine),
            (vec![Allow; 10_001], Priority::Routine),
        ] {
            let build_spec = |action| RuleSpec::new(action, Match::default());
            let rules: Vec<_> = actions.into_iter().map(build_spec).collect();
            assert_eq!(Operation::Import(rules.clone()).get_priority(), expected);
            let name = "partners".into();
            assert_eq!(
                Operation::ReplaceFeed { name, rules }.get_priority(),
                expected
            );
        }
    }
}
