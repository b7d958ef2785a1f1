//! The token of a request, and the limits on one that has prefixes.
//!
//! Such a token reaches only the routes listed here, so a new route is closed to it until its handler
//! confines what it returns.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use flooddrop_core::{Match, PacketHeader, Prefix};
use flooddrop_log::{NamedToken, Operation, Refusal, RefusalKind};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::error::{ApiResult, ErrorCode};
use crate::blocking::run_blocking;
use crate::confinement::Confinement;

/// The log confines the writes among these.
const CONFINED_ROUTES: [(&str, &[&str]); 25] = [
    ("/v1/rules", &["GET", "POST"]),
    ("/v1/rules/{id}", &["GET", "PUT", "DELETE"]),
    ("/v1/rules/import", &["POST"]),
    ("/v1/rules/batch", &["POST"]),
    ("/v1/rules/dry-run", &["POST"]),
    ("/v1/fleet/rules", &["GET"]),
    ("/v1/feeds", &["GET"]),
    ("/v1/feeds/{name}", &["PUT", "DELETE"]),
    ("/v1/suppressions", &["GET"]),
    ("/v1/suppressions/{id}", &["DELETE"]),
    ("/v1/sets", &["GET"]),
    ("/v1/blackholes", &["GET"]),
    ("/v1/classify", &["POST"]),
    ("/v1/explain", &["POST"]),
    ("/v1/top", &["POST"]),
    ("/v1/events", &["GET"]),
    ("/v1/history", &["GET"]),
    ("/v1/attacks", &["GET"]),
    ("/v1/attacks/{id}", &["GET"]),
    ("/v1/attacks/{id}/pcap", &["GET"]),
    ("/v1/report", &["GET"]),
    ("/metrics/site", &["GET"]),
    ("/v1/status", &["GET"]),
    ("/v1/directory", &["GET"]),
    ("/v1/tokens/{name}", &["DELETE"]),
];

/// The keys of an attack and of evidence that are sums over the whole victim.
const VICTIM_TOTAL_KEYS: [&str; 13] = [
    "excess_pps",
    "peak_pps",
    "peak_bps",
    "passed_pps",
    "dropped_pps",
    "dropped_packets",
    "passed_packets",
    "observed_packets",
    "lost_packets",
    "shed_packets",
    "rate_pps",
    "rate_bps",
    "baseline_pps",
];

/// Who sent a request. Every request that needs a token has this extension.
#[derive(Clone, Default)]
pub(super) struct Reader {
    /// `None` for a token that `init` wrote.
    pub(super) token: Option<Arc<NamedToken>>,
    pub(super) confinement: Confinement,
}

impl Reader {
    pub(super) fn new(token: Option<Arc<NamedToken>>) -> Self {
        let prefixes = token.as_ref().map(|token| &token.spec.prefixes[..]);
        Self {
            confinement: Confinement::new(prefixes.unwrap_or_default()),
            token,
        }
    }

    /// Returns the token, if it has prefixes.
    pub(super) fn get_confined_token(&self) -> Option<&Arc<NamedToken>> {
        self.token
            .as_ref()
            .filter(|_| self.confinement.is_confined())
    }

    /// Refuses a match that reaches other destinations.
    pub(super) fn check_match(&self, matcher: &Match) -> Result<(), Refusal> {
        let mut tokens = self.token.iter();
        tokens.try_for_each(|token| token.check_destination(matcher))
    }

    /// Refuses a prefix that has none of the token's destinations.
    pub(super) fn check_overlap(&self, prefix: Prefix) -> Result<(), Refusal> {
        if (self.confinement.iter_prefixes()).any(|own| own.overlaps(&prefix)) {
            return Ok(());
        }
        self.check_match(&Match::from_destination(prefix))
    }

    pub(super) fn check_headers(&self, headers: &[PacketHeader]) -> Result<(), Refusal> {
        let mut headers = headers.iter();
        let other = headers.find(|header| !self.confinement.includes_header(header));
        other.map_or(Ok(()), |other| self.check_match(&Match::from_header(other)))
    }

    /// Refuses a rule for other destinations. This precedes the check of breadth, whose refusals name
    /// hosts and protected prefixes.
    pub(super) fn check_specs(&self, operation: &Operation) -> Result<(), Refusal> {
        let mut specs = operation.iter_specs();
        specs.try_for_each(|spec| self.check_match(&spec.matcher))
    }

    /// Runs the handler of `request`, if the token may use it.
    pub(super) async fn handle_request(self, mut request: Request, next: Next) -> ApiResult {
        request.extensions_mut().insert(self.clone());
        let Some(token) = self.get_confined_token().cloned() else {
            return Ok(next.run(request).await);
        };
        let method = match request.method().as_str() {
            "HEAD" => "GET",
            method => method,
        };
        if let Some(path) = request.extensions().get::<MatchedPath>()
            && !(CONFINED_ROUTES.iter())
                .any(|(route, methods)| *route == path.as_str() && methods.contains(&method))
        {
            return Err(ErrorCode::Unauthorized.with_message(format!(
                "token {} is confined to prefixes, and {method} {} needs a token without them",
                token.spec.name,
                path.as_str()
            )));
        }
        let response = next.run(request).await;
        if (response.headers().get(header::CONTENT_TYPE)).is_none_or(|it| it != "application/json")
        {
            return Ok(response);
        }
        let (mut parts, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.map_err(|error| {
            ErrorCode::Unavailable.with_message(format!("cannot encode the reply: {error}"))
        })?;
        parts.headers.remove(header::CONTENT_LENGTH);
        let redact_body = move || {
            let mut value = serde_json::from_slice(&body).unwrap_or_default();
            redact_value(&mut value, &token, &self.confinement);
            Body::from(value.to_string())
        };
        Ok(Response::from_parts(parts, run_blocking(redact_body).await))
    }
}

/// Removes the destination of another's rule, feed or suppression from the log's refusal.
pub(super) fn redact_refusal(mut refusal: Refusal) -> Refusal {
    if refusal.kind == RefusalKind::Unauthorized
        && let Some((start, _)) = refusal.message.split_once(NamedToken::REFUSAL_SEPARATOR)
    {
        refusal.message = format!("{start}{}other destinations", NamedToken::REFUSAL_SEPARATOR);
    }
    refusal
}

/// Reduces an attack or evidence whose victim has other customers too, to the matches of this one.
fn redact_shared_victim(fields: &mut Map<String, Value>, confinement: &Confinement) {
    let mut matches =
        Vec::<Match>::deserialize(fields.get("matches").unwrap_or_default()).unwrap_or_default();
    matches.retain(|matcher| confinement.includes_match(matcher));
    let victim = confinement.find_own_victim(&matches);
    for (key, value) in fields {
        match (key.as_str(), &mut *value) {
            ("victim", _) => *value = json!(victim),
            ("matches", _) => *value = json!(matches),
            ("missing_evidence", Value::Array(items)) => items.clear(),
            ("status_reason", Value::String(reason)) => {
                reason.push_str("; it has other victims too, so its rates are not shown");
            }
            (key, _) if key == "suggested_match" || VICTIM_TOTAL_KEYS.contains(&key) => {
                *value = Value::Null;
            }
            _ => {}
        }
    }
}

/// Removes what the included rules and attacks say about hosts, other tokens and other destinations.
fn redact_value(value: &mut Value, token: &NamedToken, confinement: &Confinement) {
    let fields = match value {
        Value::Object(fields) => fields,
        Value::Array(items) => {
            return (items.iter_mut()).for_each(|item| redact_value(item, token, confinement));
        }
        _ => return,
    };
    if let Some(Ok(victim)) = fields.get("victim").map(Prefix::deserialize)
        && !confinement.includes_destination(victim)
    {
        redact_shared_victim(fields, confinement);
    }
    let victim = fields.get("victim").cloned();
    let narrow_match = |matcher: &mut Value| {
        if Match::deserialize(&*matcher).is_ok_and(|it| !confinement.includes_match(&it)) {
            matcher["dst_addr"] = victim.clone().unwrap_or_default();
        }
    };
    for (key, value) in fields {
        match (key.as_str(), &mut *value) {
            ("author", Value::Object(author)) => {
                if author.get("token") != Some(&json!(token.spec.name)) {
                    author.shift_remove("token");
                    author["user"] = Value::Null;
                }
                author["server"] = Value::Null;
            }
            ("example_headers" | "headers", Value::Array(headers)) => headers.retain(|header| {
                PacketHeader::deserialize(header).is_ok_and(|it| confinement.includes_header(&it))
            }),
            // One rule can stop the attacks on several customers.
            ("matches", Value::Array(matches)) => matches.iter_mut().for_each(narrow_match),
            ("suggested_match", Value::Object(_)) => narrow_match(value),
            _ => redact_value(value, token, confinement),
        }
    }
}
