//! What a withdrawal names, and the rules that this selects now, or selected in an earlier attempt.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use flooddrop_core::{Match, Origin, Prefix, RuleId};
use serde::Deserialize;

use super::Session;
use crate::format::{format_text, get_items};
use crate::listing::ListRequest;
use crate::query::QueryParameters;

/// An attack lists at most this many of its matches.
const MAX_LISTED_MATCHES: usize = 16;
/// The number of past withdrawals that may be the first attempt of a command.
const MAX_PAST_WITHDRAWALS: usize = 32;

#[derive(Deserialize)]
struct CandidateRule {
    id: RuleId,
    origin: Origin,
    action: String,
    #[serde(rename = "match")]
    matcher: Match,
    created_at_unix_ms: u64,
}

#[derive(Deserialize)]
struct PastWithdrawal {
    time_unix_ms: u64,
    rule: CandidateRule,
}

enum RuleSelector {
    Id(RuleId),
    AllowlistEntry(Match),
    Attack { victim: Prefix, matches: Vec<Match> },
}

/// One argument of `rule withdraw` or `allow remove`.
pub(super) struct WithdrawalTarget {
    selector: RuleSelector,
    live_rules: Vec<CandidateRule>,
    /// The error if it selects no rule.
    empty_message: String,
}

impl From<RuleId> for WithdrawalTarget {
    fn from(id: RuleId) -> Self {
        Self {
            selector: RuleSelector::Id(id),
            live_rules: Vec::new(),
            empty_message: String::new(),
        }
    }
}

fn fetch_live_rules(session: &Session, query: QueryParameters) -> Result<Vec<CandidateRule>> {
    let request = ListRequest {
        path: "/v1/rules",
        query,
        items_key: "rules",
        limit: usize::MAX,
    };
    Ok(request.fetch_items(&session.client)?.items)
}

impl WithdrawalTarget {
    pub(super) fn fetch_allowlist_entry(session: &Session, matcher: Match) -> Result<Self> {
        let query = QueryParameters::default()
            .with("action", "allow")
            .with_optional("address", matcher.src_addr.or(matcher.dst_addr));
        Ok(Self {
            live_rules: fetch_live_rules(session, query)?,
            empty_message: format!(
                "no allowlist entry has exactly the match {matcher}; see `flooddrop allow list`"
            ),
            selector: RuleSelector::AllowlistEntry(matcher),
        })
    }

    /// `id` is that of a rule or of an attack.
    pub(super) fn fetch_by_id(session: &Session, id: &str) -> Result<Self> {
        if let Ok(id) = id.parse::<RuleId>() {
            return Ok(id.into());
        }
        let attack =
            (session.client.get_json(&format!("/v1/attacks/{id}"))).with_context(|| {
                format!("{id} is not a rule's ID, such as g42, and cannot be read as an attack's")
            })?;
        let matches = Vec::<Match>::deserialize(&attack["matches"])?;
        let victim = Prefix::deserialize(&attack["victim"])?;
        let query = QueryParameters::default()
            .with("origin", "automatic")
            .with("address", victim);
        let mut live_rules = fetch_live_rules(session, query.clone())?;
        // A rule that the log has refused, or not yet received, exists only at its own site.
        let is_listed =
            |matcher: &Match| live_rules.iter().any(|rule| rule.matcher.overlaps(matcher));
        if matches.len() >= MAX_LISTED_MATCHES || !matches.iter().all(is_listed) {
            let reply = session.client.query_json("/v1/fleet/rules", &query)?;
            ensure!(
                reply["is_truncated"] != true
                    && !get_items(&reply["unreachable_sites"]).contains(&attack["site_name"]),
                "cannot list all local rules of attack {id}, so nothing was withdrawn; ask a server of {}",
                format_text(&attack["site_name"])
            );
            live_rules.extend(Vec::<CandidateRule>::deserialize(&reply["rules"])?);
        }
        Ok(Self {
            selector: RuleSelector::Attack { victim, matches },
            live_rules,
            empty_message: format!("attack {id} has no live automatic rule"),
        })
    }

    fn fetch_past_withdrawals(&self, session: &Session) -> Result<Vec<PastWithdrawal>> {
        let address = match &self.selector {
            RuleSelector::Id(_) => return Ok(Vec::new()),
            RuleSelector::AllowlistEntry(matcher) => matcher.src_addr.or(matcher.dst_addr),
            RuleSelector::Attack { victim, .. } => Some(*victim),
        };
        let query = QueryParameters::default()
            .with("category", "operator")
            .with("limit", 1000)
            .with_optional("address", address);
        let page = session.client.query_json("/v1/history", &query)?;
        let entries = get_items(&page["entries"])
            .iter()
            .filter(|entry| entry["type"] == "withdraw");
        Ok(entries
            .map(PastWithdrawal::deserialize)
            .collect::<Result<_, _>>()?)
    }
}

impl RuleSelector {
    fn select_ids<'a>(&self, rules: impl Iterator<Item = &'a CandidateRule>) -> Vec<RuleId> {
        let mut rules: Vec<_> = rules.collect();
        rules.sort_by_key(|rule| rule.id);
        match self {
            Self::Id(id) => return vec![*id],
            Self::AllowlistEntry(matcher) => {
                rules.retain(|rule| rule.action == "allow" && rule.matcher == *matcher);
            }
            Self::Attack { victim, matches } => {
                let victim = Match::from_destination(*victim);
                let mut selected: Vec<&Match> = Vec::new();
                // Withdrawing an automatic rule ends the others that it overlaps.
                rules.retain(|&rule| {
                    let is_selected = rule.origin == Origin::Automatic
                        && (matches.len() >= MAX_LISTED_MATCHES && victim.covers(&rule.matcher)
                            || matches
                                .iter()
                                .any(|matcher| matcher.overlaps(&rule.matcher)))
                        && !selected
                            .iter()
                            .any(|earlier| earlier.overlaps(&rule.matcher));
                    selected.extend(is_selected.then_some(&rule.matcher));
                    is_selected
                });
            }
        }
        rules.iter().map(|rule| rule.id).collect()
    }
}

/// Returns the live rules of `targets`, or an error if one has none.
pub(super) fn select_live_ids(targets: &[WithdrawalTarget]) -> Result<Vec<RuleId>> {
    let mut ids = Vec::new();
    for target in targets {
        let selected = target.selector.select_ids(target.live_rules.iter());
        ensure!(!selected.is_empty(), target.empty_message.clone());
        ids.extend(selected);
    }
    Ok(ids)
}

/// Returns the rules that `targets` selected before each of the latest withdrawals, newest first.
pub(super) fn list_past_selections(
    session: &Session,
    targets: &[WithdrawalTarget],
) -> Result<Vec<Vec<RuleId>>> {
    let histories = targets
        .iter()
        .map(|target| target.fetch_past_withdrawals(session));
    let histories: Vec<_> = histories.collect::<Result<_>>()?;
    let times: BTreeSet<_> = histories
        .iter()
        .flatten()
        .map(|withdrawal| withdrawal.time_unix_ms)
        .collect();
    let mut selections = Vec::new();
    for time in times.into_iter().rev().take(MAX_PAST_WITHDRAWALS) {
        // A rule's creation has the log's time, which may be ahead of this server's.
        for creation_limit in [time, u64::MAX] {
            let ids = targets.iter().zip(&histories).map(|(target, history)| {
                let ended = history
                    .iter()
                    .filter(|withdrawal| withdrawal.time_unix_ms >= time);
                let rules = ended
                    .map(|withdrawal| &withdrawal.rule)
                    .chain(&target.live_rules);
                let ids = target
                    .selector
                    .select_ids(rules.filter(|rule| rule.created_at_unix_ms <= creation_limit));
                (!ids.is_empty()).then_some(ids)
            });
            let ids = ids.collect::<Option<Vec<_>>>().map(|ids| ids.concat());
            selections.extend(ids.filter(|ids| !selections.contains(ids)));
        }
    }
    Ok(selections)
}
