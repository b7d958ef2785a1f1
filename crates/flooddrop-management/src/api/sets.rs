//! Named sets of source addresses.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, State};
use flooddrop_core::source_set::{SourceSet, validate_set_name};
use flooddrop_core::{AddressRange, Match};
use flooddrop_log::{NamedSet, Operation, Refusal, RefusalKind, SetSpec};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use super::auth::OperatorRequest;
use super::body::JsonBody;
use super::error::{ApiResult, ErrorCode};
use super::parameters::{NoParameters, PathSegments};
use super::reader::Reader;
use super::response::build_json_response;
use super::state::Api;
use crate::blocking::run_blocking;

/// Adjacent entries are joined, so a list may have more than a set has ranges.
const MAX_ENTRY_COUNT: usize = 2 * SourceSet::MAX_RANGE_COUNT;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SetBody {
    #[serde(deserialize_with = "deserialize_ranges")]
    addresses: Vec<AddressRange>,
    #[serde(default)]
    confirm_broad: bool,
    #[serde(default)]
    dry_run: bool,
}

fn parse_entry(text: &str) -> Result<AddressRange, flooddrop_core::ValueError> {
    let (range, mut matcher) = (text.parse()?, Match::default());
    matcher.set_address_ranges([None, Some(range)]);
    matcher.refuse_mapped_addresses().map(|()| range)
}

fn deserialize_ranges<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<AddressRange>, D::Error> {
    struct RangesVisitor;

    impl<'de> Visitor<'de> for RangesVisitor {
        type Value = Vec<AddressRange>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(
                formatter,
                "a list of at most {MAX_ENTRY_COUNT} addresses, prefixes and ranges"
            )
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut ranges = Vec::new();
            while let Some(text) = entries.next_element::<flooddrop_core::Scalar>()? {
                if ranges.len() == MAX_ENTRY_COUNT {
                    return Err(Error::invalid_length(MAX_ENTRY_COUNT + 1, &self));
                }
                let describe_error =
                    |error| Error::custom(format!("addresses[{}]: {error}", ranges.len()));
                ranges.push(parse_entry(&text.0).map_err(describe_error)?);
            }
            Ok(ranges)
        }
    }

    deserializer.deserialize_seq(RangesVisitor)
}

fn describe_set(set: &NamedSet, rule_count: usize, reader: &Reader) -> Value {
    json!({
        "name": set.name,
        "entry_count": set.entry_count,
        "range_count": set.content.count_ranges(),
        "rule_count": rule_count,
        "updated_at_unix_ms": set.updated_at_unix_ms,
        "author": (!reader.confinement.is_confined()).then_some(&set.author),
    })
}

/// A token with prefixes needs the names for its rules. It sees no author, and counts only its own rules.
pub(super) async fn list_sets(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    _: NoParameters,
) -> ApiResult<Json<Value>> {
    api.require_log_state().await?;
    // Counting reads every rule.
    if read_set(&api, None).await?.is_none() {
        return Ok(Json(json!({"sets": []})));
    }
    let sets = api.scan_log_state(move |state| {
        let mut rule_counts = HashMap::<_, usize>::new();
        for (_, matcher) in state.iter_set_rules() {
            *rule_counts
                .entry(matcher.get_source_set_name().cloned())
                .or_default() += usize::from(reader.confinement.includes_match(&matcher));
        }
        let describe = |set: &NamedSet| {
            let rule_count = rule_counts.get(&Some(Arc::clone(&set.name)));
            describe_set(set, rule_count.copied().unwrap_or(0), &reader)
        };
        state.sets().values().map(describe).collect::<Value>()
    });
    Ok(Json(json!({"sets": sets.await?})))
}

/// Returns the set called `name`, or without one any set.
async fn read_set(api: &Api, name: Option<Arc<str>>) -> ApiResult<Option<NamedSet>> {
    let read = api.context.control.read_node(move |node, _| {
        let sets = node.log_state().sets();
        name.map_or(sets.values().next(), |name| sets.get(&name))
            .cloned()
    });
    Ok(read.await?)
}

/// Refuses a `matcher` whose set this server does not have.
pub(super) async fn require_set(api: &Api, matcher: &Match) -> ApiResult<()> {
    match matcher.get_source_set_name() {
        Some(name) if read_set(api, Some(Arc::clone(name))).await?.is_none() => {
            Err(flooddrop_log::refuse_unknown_set(name).into())
        }
        _ => Ok(()),
    }
}

pub(super) async fn read_addresses(
    State(api): State<Arc<Api>>,
    PathSegments(name): PathSegments<Arc<str>>,
    _: NoParameters,
) -> ApiResult {
    validate_set_name(&name)?;
    api.require_log_state().await?;
    let set = (read_set(&api, Some(Arc::clone(&name))).await?)
        .ok_or_else(|| ErrorCode::NotFound.with_message(format!("no set is named {name}")))?;
    let count = set.content.count_ranges();
    Ok(build_json_response(
        count,
        AddressList {
            addresses: set.content,
        },
    )
    .await)
}

#[derive(serde::Serialize)]
struct AddressList {
    #[serde(serialize_with = "serialize_ranges")]
    addresses: Arc<SourceSet>,
}

fn serialize_ranges<S: serde::Serializer>(
    set: &SourceSet,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(set.iter_ranges().map(|range| range.to_string()))
}

/// Repeats the check of breadth for the rules that use the set of `spec`, with its new content.
async fn check_rules(api: &Api, spec: SetSpec) -> ApiResult<Option<Refusal>> {
    let (snapshot, name) = (api.get_snapshot().await?, Arc::clone(&spec.name));
    let matches = api.scan_log_state(move |state| {
        let matches = state.iter_set_rules().map(|(_, matcher)| matcher);
        (matches.filter(|matcher| matcher.get_source_set_name() == Some(&name))).collect::<Vec<_>>()
    });
    let matches = matches.await?;
    let find_refusal = move || {
        let (name, sets) = (Arc::clone(&spec.name), [(spec.name, spec.content)].into());
        let cause = snapshot.find_breadth_with_sets(&matches.iter().collect::<Vec<_>>(), &sets)?;
        Some(RefusalKind::Invalid.with_message(format!(
            "for the rules of set {name} with these addresses, {cause}, so it needs confirm_broad"
        )))
    };
    Ok(run_blocking(find_refusal).await)
}

pub(super) async fn replace_set(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    PathSegments(name): PathSegments<Arc<str>>,
    JsonBody(body): JsonBody<SetBody>,
) -> ApiResult<Json<Value>> {
    validate_set_name(&name)?;
    if body.addresses.is_empty() {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "the list is empty, as after a failed download; to end set {name}, withdraw its rules and remove it"
        )));
    }
    let spec = SetSpec {
        name,
        entry_count: body.addresses.len(),
        confirm_broad: body.confirm_broad,
        content: run_blocking(move || SourceSet::from_ranges(body.addresses).into()).await,
    };
    let mut reply =
        json!({"entry_count": spec.entry_count, "range_count": spec.content.count_ranges()});
    let refusal = if spec.confirm_broad {
        None
    } else {
        check_rules(&api, spec.clone()).await?
    };
    let mut request = operator.build_request(Operation::ReplaceSet(spec));
    if body.dry_run {
        operator.simulate_operation(request.operation).await??;
        return refusal.map_or(Ok(Json(reply)), |refusal| Err(refusal.into()));
    }
    request.preconditions.refusal = refusal;
    reply["revision"] = json!(operator.queue_request(request).await.await?.revision);
    api.snapshots.invalidate_snapshot().await;
    Ok(Json(reply))
}

pub(super) async fn remove_set(
    operator: OperatorRequest,
    PathSegments(name): PathSegments<Arc<str>>,
) -> ApiResult<Json<Value>> {
    let outcome = operator.save_operation(Operation::RemoveSet(name)).await?;
    Ok(Json(json!({"revision": outcome.revision})))
}
