//! Named sets of source addresses, and the rules that refer to them.

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::source_set::{SourceSet, SourceSets, validate_set_name};
use flooddrop_core::{Author, Match, Origin, RuleId};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::{Change, LogState, Refusal, RefusalKind, Reply, RuleSpec, Setting};

/// The most sets: enough for every country and several hundred lists.
pub const MAX_SETS: usize = 1024;
/// The most ranges of all sets. As IPv6, they take 70 MB of the 256 MB that the kernel filter can address.
pub const MAX_TOTAL_SET_RANGES: usize = 2_000_000;

/// The sets by name.
pub type SetTable = BTreeMap<Arc<str>, NamedSet>;

/// A set as an operator writes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SetSpec {
    /// The name by which matches refer to it.
    pub name: Arc<str>,
    /// The addresses, prefixes and ranges that were listed. `content` joins adjacent ones.
    pub entry_count: usize,
    /// Whether the operator accepts that the set makes a rule broad.
    pub confirm_broad: bool,
    /// The addresses.
    pub content: Arc<SourceSet>,
}

/// One version of a set.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedSet {
    /// See [`SetSpec::name`].
    pub name: Arc<str>,
    /// See [`SetSpec::entry_count`].
    pub entry_count: usize,
    /// When the content last changed.
    pub updated_at_unix_ms: u64,
    /// Who changed it.
    pub author: Arc<Author>,
    /// The addresses.
    pub content: Arc<SourceSet>,
}

impl LogState {
    /// Returns the addresses of each set.
    pub fn list_source_sets(&self) -> SourceSets {
        let sets = self.sets().values();
        (sets.map(|set| (Arc::clone(&set.name), Arc::clone(&set.content)))).collect()
    }

    /// Returns the ID and the match of each rule that refers to a set. It reads every operator's rule.
    pub fn iter_set_rules(&self) -> impl Iterator<Item = (RuleId, Match)> {
        let rules = self
            .rules()
            .iter()
            .filter(|rule| rule.decode_origin() == Origin::Operator);
        rules.filter_map(|rule| {
            let matcher = rule.decode_match().1;
            matcher.get_source_set_name()?;
            Some((rule.decode_id(), matcher))
        })
    }

    /// Refuses a rule whose set is missing, or makes it broad without confirmation.
    pub(crate) fn check_source_set(&self, spec: &RuleSpec) -> Result<(), Refusal> {
        let Some(name) = spec.matcher.get_source_set_name() else {
            return Ok(());
        };
        let set = self
            .sets()
            .get(name)
            .ok_or_else(|| refuse_unknown_set(name))?;
        if !spec.confirm_broad && spec.matcher.has_only_broad_addresses() && set.content.is_broad()
        {
            return Err(refuse_broad_set(
                name,
                &format!("the match \"{}\"", spec.matcher),
            ));
        }
        Ok(())
    }
}

/// Returns the refusal of a match that refers to the missing set `name`.
pub fn refuse_unknown_set(name: &str) -> Refusal {
    RefusalKind::Invalid.with_message(format!("src_addr is @{name}, but no set has that name"))
}

fn refuse_broad_set(name: &str, user: &str) -> Refusal {
    RefusalKind::Invalid.with_message(format!(
        "set {name} has a range of more than a /8 (IPv6: /16), and {user} has no narrower destination, so it needs confirm_broad"
    ))
}

impl StateMachine {
    /// Creates a set, or replaces all of its addresses. Equal addresses change nothing.
    pub(super) fn replace_set(&mut self, spec: &SetSpec, author: &Author) -> Reply {
        let SetSpec { name, content, .. } = spec;
        validate_set_name(name)?;
        self.check_set_limits(spec)?;
        if !spec.confirm_broad
            && content.is_broad()
            && let Some((id, _)) = (self.state.iter_set_rules()).find(|(_, matcher)| {
                matcher.get_source_set_name() == Some(name) && matcher.has_only_broad_addresses()
            })
        {
            return Err(refuse_broad_set(name, &format!("its rule {id}")));
        }
        if !spec.confirm_broad && content.is_broad() && self.has_planned_set_rule(name) {
            return Err(refuse_broad_set(
                name,
                "a rule that is being imported perhaps",
            ));
        }
        if self
            .state
            .sets()
            .get(name)
            .is_some_and(|set| set.content == *content)
        {
            return Ok(self.build_outcome(None));
        }
        let set = NamedSet {
            name: Arc::clone(name),
            entry_count: spec.entry_count,
            updated_at_unix_ms: self.get_unix_ms(),
            author: Arc::new(author.clone()),
            content: Arc::clone(content),
        };
        Ok(self
            .commit_attributed_change(Change::Setting(Setting::SetReplaced(Box::new(set))), author))
    }

    fn check_set_limits(&self, SetSpec { name, content, .. }: &SetSpec) -> Result<(), Refusal> {
        let others = || self.state.sets().values().filter(|set| set.name != *name);
        let other_count: usize = others().map(|set| set.content.count_ranges()).sum();
        let count = content.count_ranges();
        let message = if others().count() >= MAX_SETS {
            format!("the log has the limit of {MAX_SETS} sets; remove one first")
        } else if count > SourceSet::MAX_RANGE_COUNT {
            let limit = SourceSet::MAX_RANGE_COUNT;
            format!("set {name} has {count} separate ranges, but the limit is {limit}")
        } else if count + other_count > MAX_TOTAL_SET_RANGES {
            format!(
                "set {name} has {count} separate ranges and the other sets have {other_count}, but the limit for all is {MAX_TOTAL_SET_RANGES}"
            )
        } else {
            return Ok(());
        };
        Err(RefusalKind::RuleLimit.with_message(message))
    }

    /// Removes a set that no rule refers to.
    pub(super) fn remove_set(&mut self, name: &Arc<str>, author: &Author) -> Reply {
        validate_set_name(name)?;
        if !self.state.sets().contains_key(name) {
            return Err(RefusalKind::NotFound.with_message(format!("no set is named {name}")));
        }
        let mut rules = self.state.iter_set_rules();
        if let Some((id, _)) =
            rules.find(|(_, matcher)| matcher.get_source_set_name() == Some(name))
        {
            return Err(RefusalKind::Invalid.with_message(format!(
                "rule {id} uses set {name}; first withdraw every rule with src_addr=@{name}"
            )));
        }
        drop(rules);
        if self.has_planned_set_rule(name) {
            return Err(RefusalKind::Invalid
                .with_message(format!("a rule that is being imported uses set {name}")));
        }
        Ok(self.commit_attributed_change(
            Change::Setting(Setting::SetRemoved(Arc::clone(name))),
            author,
        ))
    }
}
