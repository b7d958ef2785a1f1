//! The log's feature level, which may rise once every node has been upgraded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use flooddrop_core::{FeatureLevel, Role};
use flooddrop_log::{Operation, RefusalKind};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::auth::OperatorRequest;
use super::body::JsonBody;
use super::error::{ApiResult, ErrorCode};
use super::parameters::NoParameters;
use super::state::Api;
use crate::query::PeerQuery;

/// With three round trips of 200 ms for each, this asks 18,000 servers in about 21 s.
const CONCURRENT_QUERY_COUNT: usize = 512;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(25);
const MAX_NAMED_SERVERS: usize = 10;

async fn get_committed_level(api: &Api) -> ApiResult<FeatureLevel> {
    Ok(api
        .context
        .control
        .call_node(|node, _| node.log_state().feature_level())
        .await?)
}

/// An older directory can lack a server, although each site has the same number of them.
fn check_directory_version(version: u64, committed_version: u64) -> ApiResult<()> {
    if version < committed_version {
        return Err(ErrorCode::PreconditionFailed.with_message(format!(
            "this agent's directory.json has version {version}, but the replicas have {committed_version}, so it cannot ask every server; install its current files, or use another agent"
        )));
    }
    Ok(())
}

/// Returns the names of the agents that do not confirm that they support this release's level.
async fn list_unconfirmed_servers(api: &Api) -> ApiResult<Vec<String>> {
    if get_committed_level(api).await? == FeatureLevel::LATEST {
        return Ok(Vec::new());
    }
    let (directory, deadline) = (
        api.fleet.get_directory().await?,
        Instant::now() + CONFIRMATION_TIMEOUT,
    );
    let control = &api.context.control;
    let (revoked, committed_version) = control
        .call_node(|node, _| {
            let state = node.log_state();
            (
                state.revoked_servers().clone(),
                state.site_sizes().generation,
            )
        })
        .await?;
    check_directory_version(directory.version, committed_version)?;
    let mut endpoints: Vec<_> = directory.iter_endpoints(Role::Agent).collect();
    endpoints.retain(|endpoint| !revoked.contains(&endpoint.identity.server));
    let queries = stream::iter(endpoints).map(|endpoint| async move {
        let answer = api
            .fleet
            .query_server::<FeatureLevel>(endpoint, &PeerQuery::FeatureLevel);
        let is_confirmed = matches!(
            timeout_at(deadline, answer).await,
            Ok(Ok(FeatureLevel::LATEST))
        );
        (!is_confirmed).then_some(endpoint.identity.server)
    });
    let servers: Vec<_> = queries
        .buffer_unordered(CONCURRENT_QUERY_COUNT)
        .collect()
        .await;
    let hosts = servers
        .into_iter()
        .filter_map(|server| directory.find_host(server?));
    let mut names: Vec<_> = hosts.map(|(_, host)| host.name.clone()).collect();
    names.sort();
    Ok(names)
}

pub(super) async fn get_feature_level(
    State(api): State<Arc<Api>>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    Ok(Json(json!({
        "level": get_committed_level(&api).await?,
        "latest_level": FeatureLevel::LATEST,
        "unconfirmed_servers": list_unconfirmed_servers(&api).await?,
    })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RaiseBody {
    #[serde(default)]
    force: bool,
}

pub(super) async fn raise_feature_level(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    JsonBody(RaiseBody { force }): JsonBody<RaiseBody>,
) -> ApiResult<Json<Value>> {
    if !force && let names @ [_, ..] = &list_unconfirmed_servers(&api).await?[..] {
        return Err(ErrorCode::PreconditionFailed.with_message(format!(
            "{} of the servers run an earlier release or do not answer, such as {}; upgrade them, or force the change",
            names.len(),
            names[..names.len().min(MAX_NAMED_SERVERS)].join(", ")
        )));
    }
    let mut request = operator.build_request(Operation::RaiseFeatureLevel(FeatureLevel::LATEST));
    if !force {
        let mut servers = BTreeMap::<_, Vec<_>>::new();
        for agent in api.fleet.get_directory().await?.iter_endpoints(Role::Agent) {
            let site_servers = servers.entry(agent.identity.site).or_default();
            site_servers.push(agent.identity.server);
        }
        request.preconditions.confirmed_servers = Some(servers);
    }
    let mut reply = operator.queue_request(request).await.await;
    if let Err(refusal) = &mut reply
        && refusal.kind == RefusalKind::Invalid
    {
        refusal.message = format!("upgrade every replica first; one answered: {refusal}");
    }
    let revision = reply?.revision;
    Ok(Json(
        json!({"level": FeatureLevel::LATEST, "revision": revision}),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_directory_that_is_not_outdated_can_confirm_the_servers() {
        let is_accepted = |version| check_directory_version(version, 7).is_ok();
        assert_eq!([0, 6, 7, 8].map(is_accepted), [false, false, true, true]);
    }
}
