//! The changes that a server applies. Filter changes are derived from events, so the two agree.

use std::sync::Arc;

use flooddrop_core::source_set::SourceSets;
use flooddrop_core::{
    Action, Author, Endpoint, FilterChange, Mode, Origin, Policy, Prefix, Revision, RuleId,
    ServerId,
};
use flooddrop_log::{EncodedRule, Refusal, RuleList, Suppression};

/// A rule as this server's filter holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EnforcedRule {
    /// The rule.
    pub rule: EncodedRule,
    /// Whether the rule's `mode` or `sites`, an override, the collateral guard or the reaction test
    /// keeps it from applying.
    pub is_observed: bool,
}

/// All rules of a server at one moment, with the sets that they can refer to. Clones share their memory.
#[derive(Clone, Debug, Default)]
pub struct SnapshotRules(Arc<(RuleList, Vec<bool>)>, SourceSets);

impl SnapshotRules {
    /// Replaces the sets, of which there are none at first.
    #[must_use]
    pub fn with_sets(self, sets: SourceSets) -> Self {
        Self(self.0, sets)
    }

    /// Returns a snapshot of `entries`, with the same sets.
    #[must_use]
    pub fn with_rules(&self, entries: impl Iterator<Item = EnforcedRule>) -> Self {
        entries.collect::<Self>().with_sets(self.1.clone())
    }

    /// Returns the number of rules.
    pub fn len(&self) -> usize {
        self.0.0.len()
    }

    /// Returns whether there is no rule.
    pub fn is_empty(&self) -> bool {
        self.0.0.is_empty()
    }

    /// Returns the rules, in order.
    pub fn iter(&self) -> impl Iterator<Item = EnforcedRule> {
        let (rules, observed_flags) = &*self.0;
        (rules.iter().zip(observed_flags))
            .map(|(rule, &is_observed)| EnforcedRule { rule, is_observed })
    }
}

impl FromIterator<EnforcedRule> for SnapshotRules {
    fn from_iter<I: IntoIterator<Item = EnforcedRule>>(entries: I) -> Self {
        let mut observed_flags = Vec::new();
        let split_entry = |entry: EnforcedRule| {
            observed_flags.push(entry.is_observed);
            entry.rule
        };
        let rules = entries.into_iter().map(split_entry).collect();
        Self(Arc::new((rules, observed_flags)), SourceSets::new())
    }
}

impl PartialEq for SnapshotRules {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter()) && self.1 == other.1
    }
}

impl Eq for SnapshotRules {}

impl EnforcedRule {
    fn build_filter_change(&self) -> FilterChange {
        let (rule, observe) = (self.rule.decode_for_filter(), self.is_observed);
        // A data plane cannot observe an allowlist entry.
        if observe && rule.action == Action::Allow {
            return FilterChange::Remove(rule.id);
        }
        let rule = Arc::new(rule);
        FilterChange::Upsert { rule, observe }
    }
}

/// The mode of every destination at this server, after the policy and the overrides.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DestinationModes {
    /// The mode of destinations outside `prefixes`.
    pub default: Mode,
    /// Modes by destination prefix. The longest wins.
    pub prefixes: Vec<(Prefix, Mode)>,
    /// In a tunnel from these sources, the inner packet and its destination count.
    pub tunnel_sources: Vec<Prefix>,
    /// Only packets to these destinations may be shed.
    pub protected_prefixes: Vec<Prefix>,
}

impl DestinationModes {
    /// Returns the mode of the longest prefix that covers `destination`.
    pub fn get_mode(&self, destination: &Prefix) -> Mode {
        let covering = (self.prefixes.iter())
            .filter(|(prefix, _)| prefix.covers(destination))
            .max_by_key(|(prefix, _)| prefix.length());
        covering.map_or(self.default, |(_, mode)| *mode)
    }
}

/// The operator who asked for a change. `None` if the log made it, and at feature level 1.
type Requester = Option<Arc<Author>>;

/// A change that creates or ends no rule. The API shows each as a `policy` event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PolicyChange {
    /// The policy was replaced.
    Replaced {
        /// The new policy.
        policy: Arc<Policy>,
        /// Who replaced it.
        author: Author,
        /// The modes that result at this server.
        modes: DestinationModes,
    },
    /// An override of all dropping was set or cleared.
    Modes(DestinationModes),
    /// An override, the collateral guard or the reaction test changed [`EnforcedRule::is_observed`].
    RuleMode(EnforcedRule),
    /// The reaction test has released this rule at this site, for this reason.
    Release(EncodedRule, Arc<str>),
    /// An operator withdrew a local rule of some site.
    SuppressionStarted(Suppression),
    /// The suppression for this withdrawn rule was cleared or has expired.
    SuppressionEnded(RuleId, Requester),
    /// A server's credential was revoked (`true`) or reinstated (`false`).
    Revocation(ServerId, bool, Requester),
    /// The log started this epoch.
    Epoch(u64),
    /// An operator told diverged agents to adopt the log.
    Adoption(Requester),
    /// The log recorded the addresses of its replicas.
    Replicas(Vec<Endpoint>),
    /// The feature level, the site sizes or a named token changed.
    Setting(flooddrop_log::Setting, Requester),
}

/// What changed. A rule that ends is shown with one more version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// A rule was added.
    Create(EnforcedRule),
    /// A rule has a new version. That of an automatic rule is a renewal, which changes no filter.
    Update(EnforcedRule),
    /// An operator ended a rule, directly or through a suppression or the policy.
    Withdraw(EncodedRule),
    /// A rule expired.
    Expire(EncodedRule),
    /// A rule ended because another replaces it.
    Merge {
        /// The rule that ended.
        rule: EncodedRule,
        /// The rule that replaces it.
        merged_into: RuleId,
    },
    /// The log's limit kept a local rule from becoming global, or the local limit evicted it
    /// during its flood.
    Refuse {
        /// The refused rule.
        rule: EncodedRule,
        /// Which limit was reached.
        refusal: Box<Refusal>,
    },
    /// Something other than the set of rules changed.
    Policy(Box<PolicyChange>),
    /// Everything was replaced.
    Snapshot {
        /// All rules, global and local.
        rules: SnapshotRules,
        /// The mode of every destination.
        modes: Box<DestinationModes>,
        /// What was added to the log time of each expiry. A later setting event can replace it.
        clock_offset_ms: u64,
    },
}

/// One change at this server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The log's revision. `None` for a local change, a refusal, or a snapshot without the global
    /// drop rules.
    pub revision: Option<Revision>,
    /// What changed.
    pub kind: EventKind,
}

impl Event {
    /// Returns the changes that make a filter enforce this event. Their rules have only the fields of
    /// [`EncodedRule::decode_for_filter`].
    pub fn iter_filter_changes(&self) -> impl Iterator<Item = FilterChange> {
        let (mut first_change, mut new_modes, mut snapshot) = (None, None, None);
        match &self.kind {
            EventKind::Update(entry) if entry.rule.decode_origin() == Origin::Automatic => {}
            EventKind::Create(entry) | EventKind::Update(entry) => {
                first_change = Some(entry.build_filter_change());
            }
            EventKind::Withdraw(rule) | EventKind::Expire(rule) | EventKind::Merge { rule, .. } => {
                first_change = Some(FilterChange::Remove(rule.decode_id()));
            }
            EventKind::Refuse { .. } => {}
            EventKind::Policy(change) => match &**change {
                PolicyChange::Replaced { modes, .. } | PolicyChange::Modes(modes) => {
                    new_modes = Some(modes);
                }
                PolicyChange::Setting(flooddrop_log::Setting::SetReplaced(set), _) => {
                    let content = Some(Arc::clone(&set.content));
                    first_change = Some(FilterChange::ReplaceSet(Arc::clone(&set.name), content));
                }
                PolicyChange::Setting(flooddrop_log::Setting::SetRemoved(name), _) => {
                    first_change = Some(FilterChange::ReplaceSet(Arc::clone(name), None));
                }
                PolicyChange::RuleMode(entry) => first_change = Some(entry.build_filter_change()),
                _ => {}
            },
            EventKind::Snapshot { rules, modes, .. } => {
                (first_change, new_modes, snapshot) =
                    (Some(FilterChange::Clear), Some(&**modes), Some(rules));
            }
        }
        let new_modes = new_modes.into_iter().flat_map(|modes| {
            let DestinationModes {
                default,
                prefixes,
                tunnel_sources,
                protected_prefixes,
            } = modes.clone();
            [
                FilterChange::SetModes { default, prefixes },
                FilterChange::SetTunnelSources(tunnel_sources),
                FilterChange::SetProtectedPrefixes(protected_prefixes),
            ]
        });
        let entries = snapshot.into_iter().flat_map(SnapshotRules::iter);
        let upserts = entries.map(|entry| entry.build_filter_change());
        let sets = snapshot.map(|rules| FilterChange::ReplaceAllSets(rules.1.clone()));
        first_change
            .into_iter()
            .chain(new_modes)
            .chain(sets)
            .chain(upserts)
    }
}
