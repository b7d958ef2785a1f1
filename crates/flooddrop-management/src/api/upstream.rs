//! `GET /v1/upstream`: the routes that a site announces, and the sessions of its speakers.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use flooddrop_core::{ServerId, SiteId};
use futures_util::future::join_all;
use serde_json::{Map, Value, json};

use super::error::ApiResult;
use super::parameters::QueryString;
use super::state::Api;
use super::status::SiteParameters;
use crate::query::PeerQuery;
use crate::upstream::UpstreamAnswer;

/// Returns the sessions of `server`. One that has just failed has none.
async fn fetch_sessions(api: &Api, site: SiteId, server: ServerId) -> Vec<Map<String, Value>> {
    let answer = api
        .fleet
        .query_site::<UpstreamAnswer>(site, Some(server), PeerQuery::Upstream);
    let sessions = answer
        .await
        .ok()
        .and_then(|answer| serde_json::from_str(&answer.sessions).ok());
    sessions.unwrap_or_default()
}

pub(super) async fn get_upstream(
    State(api): State<Arc<Api>>,
    QueryString(parameters): QueryString<SiteParameters>,
) -> ApiResult<Json<Map<String, Value>>> {
    let name = parameters
        .site
        .unwrap_or_else(|| api.context.config.site_name.clone());
    let site = api.fleet.find_site(&name).await?;
    let answer: UpstreamAnswer = api
        .fleet
        .query_site(site.id, None, PeerQuery::Upstream)
        .await?;
    let describe_server = |server: ServerId| {
        let host = site.hosts.iter().find(|host| host.server == server);
        Map::from_iter([
            ("server".to_owned(), json!(server)),
            (
                "name".to_owned(),
                json!(host.map_or_else(|| server.to_string(), |host| host.name.clone())),
            ),
        ])
    };
    let requests = answer
        .speakers
        .iter()
        .map(|server| fetch_sessions(&api, site.id, *server));
    let sessions =
        (answer.speakers.iter().zip(join_all(requests).await)).flat_map(|(server, sessions)| {
            let join_fields = move |session| {
                describe_server(*server)
                    .into_iter()
                    .chain(session)
                    .collect::<Value>()
            };
            sessions.into_iter().map(join_fields)
        });
    let mut body = Map::from_iter([
        ("site".to_owned(), json!(site.id)),
        ("name".to_owned(), json!(site.name)),
    ]);
    body.extend(serde_json::from_str::<Map<_, _>>(&answer.site).unwrap_or_default());
    body.insert("sessions".to_owned(), sessions.collect());
    body.insert(
        "candidates".to_owned(),
        answer
            .candidates
            .iter()
            .copied()
            .map(describe_server)
            .collect(),
    );
    Ok(Json(body))
}
