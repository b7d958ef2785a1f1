//! Finds a local rule that only other servers hold.

use flooddrop_core::{FeatureLevel, Match, RuleId, SiteId};
use futures_util::StreamExt;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::error::{ApiResult, ErrorCode};
use super::state::Api;
use crate::history::{HistorySearch, Subject};
use crate::query::{HistoryAnswer, PeerQuery, QUERY_TIMEOUT};
use crate::rule_search::Term;

/// The match and the version of a rule.
type RemoteRule = (Match, u32);

/// Returns the local rule `id` of another server. `None` means that every site has answered.
pub(super) async fn find_remote_rule(api: &Api, id: RuleId) -> ApiResult<Option<RemoteRule>> {
    let read = api.context.control.call_node(move |node, _| {
        let state = node.log_state();
        (
            state.feature_level(),
            state.suppressions().contains_key(&id),
        )
    });
    let (level, is_withdrawn) = read.await?;
    let mut result = search_sites(api, id, |site| query_local_rule(api, site, id)).await;
    if level < FeatureLevel::V3 && !is_withdrawn && !matches!(result, Ok(Some(_))) {
        result = search_sites(api, id, |site| query_rule_history(api, site, id)).await;
    }
    // The log has the reply to a repeated withdrawal.
    result.or_else(|error| if is_withdrawn { Ok(None) } else { Err(error) })
}

/// Returns the first rule that `query_site` finds at any site.
async fn search_sites<F: Future<Output = ApiResult<Option<RemoteRule>>>>(
    api: &Api,
    id: RuleId,
    query_site: impl Fn(SiteId) -> F,
) -> ApiResult<Option<RemoteRule>> {
    let query_site = |site| {
        let query = query_site(site);
        // The timeout of a site starts when its query does.
        async move { timeout(QUERY_TIMEOUT, query).await }
    };
    let mut answers = api.fleet.map_sites(query_site).await?;
    let mut unreachable_sites = Vec::new();
    while let Some((site_name, answer)) = answers.next().await {
        match answer {
            Ok(Ok(Some(rule))) => return Ok(Some(rule)),
            Ok(Ok(None)) => {}
            _ => unreachable_sites.push(site_name),
        }
    }
    if unreachable_sites.is_empty() {
        return Ok(None);
    }
    unreachable_sites.sort();
    Err(ErrorCode::Unavailable.with_message(format!(
        "rule {id} was not withdrawn: it may be live at a site that did not answer ({}); ask a server of its site, or withdraw its global copy",
        unreachable_sites.join(", ")
    )))
}

async fn query_local_rule(api: &Api, site: SiteId, id: RuleId) -> ApiResult<Option<RemoteRule>> {
    let query = PeerQuery::LocalRules(vec![Term::Id(id)]);
    let text: String = api.fleet.query_site(site, None, query).await?;
    let rows: Value = text.parse().unwrap_or_default();
    Ok(serde_json::from_value(json!([rows[0]["match"], rows[0]["version"]])).ok())
}

/// The servers of an earlier release have their own local rules. 0.1.0 reports them only in its history.
async fn query_rule_history(api: &Api, site: SiteId, id: RuleId) -> ApiResult<Option<RemoteRule>> {
    let query = PeerQuery::History(Box::new(HistorySearch {
        rule_id: Some(id),
        limit: HistorySearch::MAX_LIMIT,
        ..HistorySearch::default()
    }));
    let has_entries = |answer: &HistoryAnswer| !answer.entries.is_empty();
    let answer = api.fleet.search_site(site, query, has_entries).await?;
    let latest = answer
        .entries
        .iter()
        .find_map(|entry| match &entry.subject {
            Subject::Rule(change) if change.rule.decode_id() == id => {
                Some((&entry.subject, change))
            }
            _ => None,
        });
    let live = latest.filter(|(subject, _)| subject.get_ended_rule().is_none());
    let rule = live.map(|(_, change)| change.rule.decode());
    Ok(rule.map(|rule| (rule.matcher, rule.version)))
}
