//! A rule in a request, and the checks that the agent makes before it asks the log.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::number::{deserialize_optional_count, seconds};
use flooddrop_core::{Action, Match, Mode, Revision, SiteId};
use flooddrop_log::{Operation, Outcome, Refusal, RefusalKind, Request, RuleSpec};
use serde::{Deserialize, Serialize};

use super::auth::OperatorRequest;
use super::error::{ApiResult, ErrorCode};
use super::state::Api;
use crate::fleet::FleetError;

#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct Ttl(#[serde(with = "seconds")] pub(super) Duration);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RuleFields {
    action: String,
    #[serde(rename = "match")]
    matcher: Match,
    ttl_s: Option<Ttl>,
    #[serde(default, deserialize_with = "deserialize_optional_count")]
    pps: Option<u64>,
    per_source: Option<bool>,
    #[serde(default)]
    confirm_broad: bool,
    #[serde(default)]
    confirm_mapped: bool,
    #[serde(default)]
    mode: Mode,
    sites: Option<Vec<SiteReference>>,
    #[serde(default)]
    keep_expiry: bool,
    feed: Option<Arc<str>>,
}

#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a site's name, or its number")]
enum SiteReference {
    /// As rules list it. Another site may have this number as its name.
    Id(SiteId),
    Name(String),
}

/// A well-formed rule.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "RuleFields")]
pub(super) struct ParsedRule {
    pub(super) spec: RuleSpec,
    sites: Option<Vec<SiteReference>>,
    /// Keeps an IPv4-mapped address, which release 0.2.0 saved although it matches no IPv4 packet.
    confirm_mapped: bool,
    /// An update takes this before the rule is resolved.
    pub(super) keep_expiry: bool,
    /// Not in a batch's fingerprint, which must equal that of release 0.3.0.
    #[serde(skip)]
    pub(super) omits_per_source: bool,
    /// An import takes this before the rule is resolved.
    pub(super) feed: Option<Arc<str>>,
}

/// A valid rule. Checking here, as well as in the log, gives a 400 even on a server that is cut off.
#[derive(Deserialize)]
#[serde(try_from = "ParsedRule")]
pub(super) struct RuleBody(pub(super) ParsedRule);

impl TryFrom<ParsedRule> for RuleBody {
    type Error = Refusal;

    fn try_from(rule: ParsedRule) -> Result<Self, Refusal> {
        rule.spec.validate()?;
        if !rule.confirm_mapped {
            rule.spec.matcher.refuse_mapped_addresses()?;
        }
        let message = if rule.sites.as_ref().is_some_and(Vec::is_empty) {
            "sites is empty; omit it for a rule that applies at every site"
        } else if rule.keep_expiry && rule.spec.ttl.is_some() {
            "keep_expiry and ttl_s exclude each other"
        } else {
            return Ok(Self(rule));
        };
        Err(RefusalKind::Invalid.with_message(message))
    }
}

impl TryFrom<RuleFields> for ParsedRule {
    type Error = String;

    fn try_from(fields: RuleFields) -> Result<Self, String> {
        let spec = RuleSpec {
            ttl: fields.ttl_s.map(|ttl| ttl.0),
            confirm_broad: fields.confirm_broad,
            mode: fields.mode,
            ..RuleSpec::new(
                parse_action(&fields.action, fields.pps, fields.per_source == Some(true))?,
                fields.matcher,
            )
        };
        Ok(Self {
            spec,
            sites: fields.sites,
            confirm_mapped: fields.confirm_mapped,
            keep_expiry: fields.keep_expiry,
            omits_per_source: fields.per_source.is_none(),
            feed: fields.feed,
        })
    }
}

fn parse_action(name: &str, pps: Option<u64>, is_per_source: bool) -> Result<Action, String> {
    let rate_limit = Action::RateLimit {
        pps: pps.unwrap_or(0),
    };
    let action = [Action::Drop, Action::Allow, Action::Challenge, rate_limit]
        .into_iter()
        .find(|action| action.name().eq_ignore_ascii_case(name.trim()))
        .ok_or_else(|| {
            format!("action is {name:?}, expected drop, allow, challenge or rate_limit")
        })?;
    match (action == rate_limit, pps) {
        (true, None) => Err("action rate_limit needs pps".to_owned()),
        (false, Some(_)) => Err(format!(
            "pps applies only to action rate_limit, but action is {}",
            action.name()
        )),
        (true, Some(pps)) if is_per_source => Ok(Action::SourceRateLimit { pps }),
        _ if is_per_source => Err(format!(
            "per_source applies only to action rate_limit, but action is {}",
            action.name()
        )),
        _ => Ok(action),
    }
}

/// Returns whether a live rule lists `site`, which may have left the inventory since.
async fn is_listed_by_rule(api: &Api, site: SiteId) -> bool {
    let scan = api.scan_log_state(move |state| {
        let mut rules = state.rules().iter();
        rules.any(|rule| rule.decode().sites.contains(&site))
    });
    scan.await.unwrap_or(false)
}

async fn resolve_sites(api: &Api, reference: &SiteReference) -> Result<Vec<SiteId>, FleetError> {
    let sites = match reference {
        SiteReference::Name(name) => api.fleet.select_sites(name.trim()).await?,
        SiteReference::Id(id) => {
            let directory = api.fleet.get_directory().await?;
            if directory.sites.iter().any(|site| site.id == *id)
                || is_listed_by_rule(api, *id).await
            {
                return Ok(vec![*id]);
            }
            api.fleet.select_sites(&id.to_string()).await?
        }
    };
    Ok(sites.iter().map(|site| site.id).collect())
}

/// Resolves the sites of `rules`. The inner error is a site that this server's directory lacks.
pub(super) async fn resolve_rules(
    api: &Api,
    rules: Vec<RuleBody>,
) -> ApiResult<Result<Vec<RuleSpec>, Refusal>> {
    let mut specs = Vec::with_capacity(rules.len());
    let mut site_ids = HashMap::<_, Vec<SiteId>>::new();
    for RuleBody(mut rule) in rules {
        if rule.keep_expiry {
            return Err(
                ErrorCode::InvalidRequest.with_message("keep_expiry applies only to an update")
            );
        }
        if rule.feed.is_some() {
            return Err(ErrorCode::InvalidRequest.with_message("feed applies only to an import"));
        }
        for reference in rule.sites.into_iter().flatten() {
            rule.spec
                .sites
                .extend_from_slice(match site_ids.entry(reference) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => match resolve_sites(api, entry.key()).await {
                        Ok(ids) => entry.insert(ids),
                        Err(error) => {
                            return Ok(Err(RefusalKind::Invalid.with_message(error.to_string())));
                        }
                    },
                });
        }
        specs.push(rule.spec);
    }
    Ok(Ok(specs))
}

/// Returns the request for `operation`, or one that carries its refusal to the log.
pub(super) fn build_rule_request(
    operator: &OperatorRequest,
    operation: Result<Operation, Refusal>,
) -> Request {
    let refusal = operation.as_ref().err().cloned();
    let mut request = operator.build_request(operation.unwrap_or(Operation::Import(Vec::new())));
    request.preconditions.refusal = refusal;
    request
}

/// Adds a refusal to `request` if its rules together are broad without confirmation, and the
/// policy's revision if another policy could change that.
pub(super) async fn check_breadth(api: &Api, request: &mut Request) -> ApiResult<()> {
    let specs = request.operation.iter_specs();
    let unconfirmed: Vec<_> = specs
        .filter(|spec| !spec.confirm_broad)
        .map(|spec| &spec.matcher)
        .collect();
    if unconfirmed.is_empty() {
        return Ok(());
    }
    let snapshot = api.get_snapshot().await?;
    request.preconditions.refusal = snapshot.find_breadth(&unconfirmed).map(|cause| {
        RefusalKind::Invalid.with_message(format!("{cause}, so it needs confirm_broad"))
    });
    let has_destination = unconfirmed.iter().any(|matcher| matcher.dst_addr.is_some());
    request.preconditions.policy_revision = has_destination.then_some(snapshot.policy_revision);
    // Another agent may have just saved the set. No policy has revision 0, so the log's reply then
    // causes a second check, by which time this server has every earlier change.
    let mut set_names = unconfirmed
        .iter()
        .filter_map(|matcher| matcher.get_source_set_name());
    if set_names.any(|name| !snapshot.sets.contains_key(name)) {
        request.preconditions.policy_revision = Some(Revision(0));
    }
    Ok(())
}

/// Checks the breadth of `request`, hands it to the node, and returns the future of its reply.
pub(super) async fn queue_rule_request<'a>(
    api: &'a Api,
    operator: &'a OperatorRequest,
    mut request: Request,
) -> ApiResult<impl Future<Output = ApiResult<Outcome>> + use<'a>> {
    let is_refused = request.preconditions.refusal.is_some();
    let is_unresolved = is_refused && request.operation.iter_specs().next().is_none();
    if !is_refused {
        check_breadth(api, &mut request).await?;
    }
    let copy = request
        .preconditions
        .policy_revision
        .map(|_| Box::new(request.clone()));
    let reply = operator.queue_request(request).await;
    Ok(async move {
        match (reply.await, copy) {
            (Err(refusal), Some(request)) if refusal.kind == RefusalKind::Stale => {
                Box::pin(repeat_stale_request(api, operator, *request)).await
            }
            (Err(refusal), _) if is_unresolved && refusal.kind == RefusalKind::IdempotencyConflict => {
                Err(ErrorCode::Unavailable.with_message(
                    "this server does not know a site of the request, but the Idempotency-Key has been used; the write may or may not have been saved",
                ))
            }
            (reply, _) => Ok(reply?),
        }
    })
}

/// This server now has every policy that was saved before the request, so one more check suffices.
async fn repeat_stale_request(
    api: &Api,
    operator: &OperatorRequest,
    mut request: Request,
) -> ApiResult<Outcome> {
    let revision = api
        .context
        .control
        .call_node(|node, _| node.log_state().policy_revision());
    let misses_set = request.preconditions.policy_revision == Some(Revision(0));
    if revision.await? != api.get_snapshot().await?.policy_revision || misses_set {
        api.snapshots.invalidate_snapshot().await;
    }
    check_breadth(api, &mut request).await?;
    request.preconditions.policy_revision = None;
    Ok(operator.queue_request(request).await.await?)
}

/// Returns once the log has saved the rules of `operation`.
pub(super) async fn save_rules(
    api: &Api,
    operator: &OperatorRequest,
    operation: Result<Operation, Refusal>,
) -> ApiResult<Outcome> {
    queue_rule_request(api, operator, build_rule_request(operator, operation))
        .await?
        .await
}
