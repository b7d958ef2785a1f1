//! Feeds: named sets of an operator's rules that are replaced as a whole.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use flooddrop_core::{Author, Rule, RuleId};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{EncodedRule, LogState, Operation, Refusal, RefusalKind, RuleSpec};

/// The feed that the inventory manages: the allowlist of the fleet's own control connections.
pub const CONTROL_FEED: &str = "control";

/// A feed that has live rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FeedSummary {
    /// The feed.
    pub name: Arc<str>,
    /// Its live rules.
    pub rule_count: usize,
    /// When its newest rule was created.
    pub last_added_at_unix_ms: u64,
    /// Who wrote that rule.
    pub author: Author,
}

/// How many rules the replacement of a feed changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedChangeCounts {
    /// The new rules.
    pub added: u32,
    /// The rules whose mode, sites or expiry changes.
    pub updated: u32,
    /// The withdrawn rules.
    pub removed: u32,
}

/// What the replacement of a feed writes. A rule is identified by its action and its match.
#[derive(Debug, Default)]
pub struct FeedDifference<'a> {
    /// The entries that the feed lacks, in their order, without duplicates.
    pub added: Vec<&'a RuleSpec>,
    /// The rules whose mode or sites change, or whose expiry moves by a third of their TTL.
    pub updated: Vec<(RuleId, &'a RuleSpec)>,
    /// The rules that are no longer listed.
    pub removed: Vec<RuleId>,
}

impl FeedDifference<'_> {
    /// Returns the length of each list.
    pub fn count_changes(&self) -> FeedChangeCounts {
        let [added, updated, removed] = [self.added.len(), self.updated.len(), self.removed.len()]
            .map(|length| u32::try_from(length).unwrap_or(u32::MAX));
        FeedChangeCounts {
            added,
            updated,
            removed,
        }
    }
}

/// Combines the entries with one action and match, since a feed holds one rule for them. Refuses
/// entries whose combined effect no single rule has.
pub fn merge_feed_entries(mut specs: Vec<RuleSpec>) -> Result<Vec<RuleSpec>, Refusal> {
    let (mut first_indexes, mut duplicates) = (HashMap::default(), Vec::new());
    for (index, spec) in specs.iter().enumerate() {
        match first_indexes.entry((spec.action, &spec.matcher)) {
            Entry::Occupied(first) => duplicates.push((*first.get(), index)),
            Entry::Vacant(entry) => _ = entry.insert(index),
        }
    }
    let mut is_kept = vec![true; specs.len()];
    for (first_index, index) in duplicates {
        let (other, first) = (specs[index].clone(), &mut specs[first_index]);
        if first.mode != other.mode
            || first.ttl != other.ttl && first.get_sorted_sites() != other.get_sorted_sites()
        {
            return Err(RefusalKind::Invalid.with_message(format!(
                "a feed holds one rule for each action and match, but \"{}\" is listed with different values of mode, or of both sites and ttl_s",
                first.matcher
            )));
        }
        first.ttl = first
            .ttl
            .zip(other.ttl)
            .map(|(left, right)| left.max(right));
        if first.sites.is_empty() || other.sites.is_empty() {
            first.sites.clear();
        } else {
            first.sites.extend(other.sites);
            first.sites = first.get_sorted_sites();
        }
        first.confirm_broad &= other.confirm_broad;
        is_kept[index] = false;
    }
    let mut is_kept = is_kept.into_iter();
    specs.retain(|_| is_kept.next() == Some(true));
    Ok(specs)
}

impl LogState {
    /// Refuses an operation that would change or end an entry of [`CONTROL_FEED`].
    pub(crate) fn check_control_entry(&self, operation: &Operation) -> Result<(), Refusal> {
        if let Operation::Update(id, _) | Operation::Withdraw(id) = operation
            && let Some(rule) = self.rules().get(*id)
            && rule.decode().feed.as_deref() == Some(CONTROL_FEED)
        {
            return Err(RefusalKind::Invalid.with_message(format!(
                "rule {id} belongs to feed {CONTROL_FEED}, which follows from the inventory; change that and run init"
            )));
        }
        Ok(())
    }

    /// Returns the feeds of the rules that pass `is_included`, in the order of their names.
    pub fn list_feeds(&self, is_included: impl Fn(&EncodedRule) -> bool) -> Vec<FeedSummary> {
        let mut feeds = BTreeMap::<_, FeedSummary>::new();
        for rule in self
            .rules()
            .iter()
            .filter(|rule| is_included(rule))
            .map(EncodedRule::decode)
        {
            if let Some(name) = rule.feed {
                let summary = feeds.entry(Arc::clone(&name)).or_default();
                *summary = FeedSummary {
                    name,
                    rule_count: summary.rule_count + 1,
                    last_added_at_unix_ms: rule.created_at_unix_ms,
                    author: rule.author,
                };
            }
        }
        feeds.into_values().collect()
    }

    /// Returns what replacing a feed's live `rules` with `specs` would write.
    pub(crate) fn compare_feed<'a>(
        &self,
        rules: impl Iterator<Item = Rule>,
        specs: &'a [RuleSpec],
    ) -> FeedDifference<'a> {
        let indexes: HashMap<_, _> = specs
            .iter()
            .enumerate()
            .map(|(index, spec)| ((spec.action, &spec.matcher), index))
            .collect();
        let mut is_added = vec![false; specs.len()];
        for index in indexes.values() {
            is_added[*index] = true;
        }
        let mut difference = FeedDifference::default();
        for rule in rules {
            let Some(&index) = indexes.get(&(rule.action, &rule.matcher)) else {
                difference.removed.push(rule.id);
                continue;
            };
            is_added[index] = false;
            if self.needs_update(&rule, &specs[index]) {
                difference.updated.push((rule.id, &specs[index]));
            }
        }
        let entries = specs.iter().zip(is_added);
        difference
            .added
            .extend(entries.filter_map(|(spec, is_added)| is_added.then_some(spec)));
        difference
    }

    pub(crate) fn needs_update(&self, rule: &Rule, spec: &RuleSpec) -> bool {
        let changes_expiry = match rule.expires_at_unix_ms.zip(spec.ttl) {
            Some((expiry_ms, ttl)) => {
                self.is_renewal_due(rule, ttl) || expiry_ms > self.compute_expiry_ms(ttl)
            }
            None => rule.expires_at_unix_ms.is_some() || spec.ttl.is_some(),
        };
        changes_expiry || rule.mode != spec.mode || rule.sites != spec.get_sorted_sites()
    }
}
