//! Finds rules among those that this server enforces.

use std::collections::HashMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::Arc;

use flooddrop_core::source_set::SourceSets;
use flooddrop_core::{AddressRange, Match, Origin, Prefix, Revision, Rule, RuleId, ValueError};
use flooddrop_log::EncodedRule;
use flooddrop_node::EnforcedRule;
use flooddrop_runtime::{AgentContext, ControlStopped};
use serde::{Deserialize, Serialize};

use crate::confinement::Confinement;
use crate::history::PastPacket;
use crate::status::get_enforced_revision;

/// A search takes at most this many rules from the control thread at a time.
const MAX_SCAN_LENGTH: usize = 2000;
/// Local rules are listed after this ID.
pub(crate) const LAST_GLOBAL_ID: RuleId = RuleId::Global(u64::MAX);

/// Returns whether an address condition of `matcher` overlaps `address`, or `matcher` has none.
pub(crate) fn names_address(matcher: &Match, address: &Prefix) -> bool {
    let mut ranges = matcher
        .get_address_ranges()
        .into_iter()
        .flatten()
        .peekable();
    ranges.peek().is_none() || ranges.any(|range| range.overlaps((*address).into()))
}

/// Tells which sets have some of a search's addresses.
#[derive(Default)]
struct SetLookup {
    sets: SourceSets,
    /// The lookup of a range reads the set up to it, so each is done once.
    results: HashMap<(Arc<str>, AddressRange), bool>,
}

impl SetLookup {
    fn overlaps_range(&mut self, name: &Arc<str>, range: AddressRange) -> bool {
        let Some(set) = self.sets.get(name) else {
            return false;
        };
        let [first, last] = range.bounds();
        *(self.results.entry((Arc::clone(name), range))).or_insert_with(|| {
            set.contains(range.family(), first)
                || first != last && set.iter_ranges().any(|other| other.overlaps(range))
        })
    }
}

fn is_field_name(name: &str) -> bool {
    Match::iter_field_names().any(|field| field == name)
}

/// One word of a search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Term {
    Id(RuleId),
    Address(Prefix),
    /// `FIELD=VALUE`: the rule has a condition on that field, which admits the value.
    Field {
        label: String,
        value: Box<Match>,
    },
    /// A part of the rule's ID, action, match, feed, author or reason, in lower case.
    Text(String),
    Action(String),
    Origin(Origin),
    Feed(String),
    CreatedBefore {
        unix_ms: u64,
    },
    Global,
    /// A peer of release 0.3.0 refuses this term.
    Confinement(Confinement),
    /// The rule has the packet's addresses. No query has this term.
    Packet(PastPacket),
}

impl Term {
    /// Returns the term that selects the rules of `confinement`, unless those are all.
    pub(crate) fn from_confinement(confinement: &Confinement) -> Option<Self> {
        (confinement.is_confined()).then(|| Self::Confinement(confinement.clone()))
    }

    pub(crate) fn parse_word(word: &str) -> Result<Self, ValueError> {
        Ok(
            if let Some((name, text)) = word.split_once('=').filter(|(name, value)| {
                !value.is_empty() && is_field_name(&name.to_lowercase().replace('-', "_"))
            }) {
                let (name, mut value) = (
                    name.to_lowercase().replace('-', "_"),
                    Box::<Match>::default(),
                );
                value.parse_field(&name, text)?;
                Self::Field {
                    label: format!(" {name}="),
                    value,
                }
            } else if let Ok(id) = word.parse::<RuleId>()
                && id.to_string().eq_ignore_ascii_case(word)
            {
                Self::Id(id)
            } else if let Ok(endpoint) = word.parse::<SocketAddr>() {
                let (address, port) = (endpoint.ip(), endpoint.port());
                return Err(ValueError::new(format!(
                    "write {word} as two words, such as {address} dst_port={port}"
                )));
            } else {
                word.parse()
                    .map_or_else(|_| Self::Text(word.to_lowercase()), Self::Address)
            },
        )
    }

    /// Like [`Self::matches_rule`], but a rule's set counts as its addresses.
    fn matches_live_rule(&self, rule: &EncodedRule, lookup: &mut SetLookup) -> bool {
        match self {
            Self::Address(address) => {
                let (matcher, range) = (rule.decode_match().1, AddressRange::from(*address));
                let Some(name) = matcher.get_source_set_name() else {
                    return names_address(&matcher, address);
                };
                matcher.get_address_ranges()[0].is_some_and(|other| other.overlaps(range))
                    || lookup.overlaps_range(name, range)
            }
            Self::Field { value, .. } if let [_, Some(range)] = value.get_address_ranges() => {
                self.matches_rule(rule)
                    && (rule.decode_match().1.get_source_set_name())
                        .is_none_or(|name| lookup.overlaps_range(name, range))
            }
            _ => self.matches_rule(rule),
        }
    }

    /// Decodes only the part of `rule` that the term needs.
    pub(crate) fn matches_rule(&self, rule: &EncodedRule) -> bool {
        match self {
            Self::Id(id) => *id == rule.decode_id(),
            Self::Address(address) => names_address(&rule.decode_match().1, address),
            Self::Field { label, value } => {
                let matcher = rule.decode_match().1;
                let set_name = value.get_source_set_name();
                matcher.overlaps(value)
                    && (set_name.is_none() || set_name == matcher.get_source_set_name())
                    && format_terms(&matcher).contains(label)
            }
            Self::Text(text) => format_rule(&rule.decode()).contains(text),
            Self::Action(name) => name == rule.decode_match().0.name(),
            Self::Origin(origin) => *origin == rule.decode_origin(),
            Self::Feed(name) => rule.decode().feed.as_deref() == Some(name),
            Self::CreatedBefore { unix_ms } => rule.decode().created_at_unix_ms < *unix_ms,
            Self::Packet(packet) => packet.has_addresses_of(rule),
            Self::Global => !rule.decode_id().is_local(),
            Self::Confinement(confinement) => confinement.includes_rule(rule),
        }
    }
}

/// Returns the terms of `matcher`, each after a space.
fn format_terms(matcher: &Match) -> String {
    let mut text = String::with_capacity(128) + " ";
    matcher
        .write_terms(&mut text)
        .expect("a String accepts every write");
    text
}

fn format_rule(rule: &Rule) -> String {
    let (mut text, author) = (format_terms(&rule.matcher), &rule.author);
    write!(text, " {} {}", rule.id, rule.action.name()).expect("a String accepts every write");
    for part in [&rule.feed, &author.token, &author.user, &author.reason]
        .into_iter()
        .flatten()
    {
        text.extend([" ", part]);
    }
    text.to_lowercase()
}

/// Returns the first `limit` rules after the ID `after` that match all `terms`, and their revision.
pub(crate) async fn search_rules(
    context: &AgentContext,
    mut after: Option<RuleId>,
    terms: &[Term],
    limit: usize,
) -> Result<(Revision, Vec<EnforcedRule>), ControlStopped> {
    // A plain listing takes one scan, so that its page shows exactly one revision.
    let scan_length = if terms.is_empty() {
        limit.max(1)
    } else {
        MAX_SCAN_LENGTH
    };
    let (mut rules, mut lookup) = (Vec::new(), SetLookup::default());
    loop {
        let scan = context.control.call_node(move |node, now| {
            let rules: Vec<_> = node.list_rules(now, after).take(scan_length).collect();
            let sets = node.log_state().list_source_sets();
            (get_enforced_revision(&node.get_status(now)), rules, sets)
        });
        let (revision, mut scanned, sets) = scan.await?;
        lookup.sets = sets;
        after = scanned
            .get(scan_length - 1)
            .map(|entry| entry.rule.decode_id());
        scanned.retain(|entry| {
            terms
                .iter()
                .all(|term| term.matches_live_rule(&entry.rule, &mut lookup))
        });
        rules.append(&mut scanned);
        if after.is_none() || rules.len() >= limit {
            rules.truncate(limit);
            return Ok((revision, rules));
        }
        // The next scan may be ready at once, and other requests must not wait for all of them.
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_rule;

    #[test]
    fn field_terms_compare_values_and_not_text() {
        let match_text = "src_addr=203.0.113.0/24 protocol=tcp dst_port=8080 length=100-200";
        let rule = EncodedRule::from(&build_rule(RuleId::Global(420), match_text));
        for (word, expected) in [
            ("src_addr=203.0.113.9", true),
            ("SRC_ADDR=203.0.0.0/16", true),
            ("dst_addr=203.0.113.9", false),
            ("203.0.113.9", true),
            ("203.0.", true),
            ("dst_port=80", false),
            ("dst_port=8000-9000", true),
            ("dst_port=", true),
            ("src_port=8080", false),
            ("length=150", true),
            ("protocol=6", true),
            ("g42", false),
            ("g420", true),
            ("DROP", true),
        ] {
            assert_eq!(
                Term::parse_word(word).unwrap().matches_rule(&rule),
                expected,
                "{word}"
            );
        }
        for word in ["dst_port=http80", "198.18.0.1:443"] {
            assert!(Term::parse_word(word).is_err(), "{word}");
        }
    }

    #[test]
    fn a_word_that_resembles_an_id_or_a_field_is_text() {
        for word in ["L7", "lab", "ticket=42"] {
            assert!(
                matches!(Term::parse_word(word), Ok(Term::Text(_))),
                "{word}"
            );
        }
    }
}
