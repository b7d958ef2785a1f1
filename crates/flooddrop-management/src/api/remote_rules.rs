//! Finds a local rule that only other servers hold.

use flooddrop_core::{Match, RuleId, SiteId};
use futures_util::StreamExt;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::error::{ApiResult, ErrorCode};
use super::state::Api;
use crate::query::{PeerQuery, QUERY_TIMEOUT};
use crate::rule_search::Term;

/// The match and the version of a rule.
type RemoteRule = (Match, u32);

/// Returns the local rule `id` of another server. `None` means that every site has answered.
pub(super) async fn find_remote_rule(api: &Api, id: RuleId) -> ApiResult<Option<RemoteRule>> {
    let read = (api.context.control)
        .call_node(move |node, _| node.log_state().suppressions().contains_key(&id));
    let is_withdrawn = read.await?;
    let result = search_sites(api, id).await;
    // The log has the reply to a repeated withdrawal.
    result.or_else(|error| if is_withdrawn { Ok(None) } else { Err(error) })
}

/// Returns the rule from the first site that has it.
async fn search_sites(api: &Api, id: RuleId) -> ApiResult<Option<RemoteRule>> {
    // The timeout of a site starts when its query does.
    let query_site =
        |site| async move { timeout(QUERY_TIMEOUT, query_local_rule(api, site, id)).await };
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
