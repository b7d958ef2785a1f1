//! `POST /v1/explain` with a time: what the rules of that time did with a packet.

use std::sync::Arc;

use flooddrop_core::source_set::SourceSets;
use flooddrop_core::{Action, DescribedPacket, FilterChange, Mode, Verdict};
use flooddrop_filter::{Filter, RuleMatch};
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_node::EnforcedRule;
use serde::Serialize;

use super::{ExplainBody, get_reason};
use crate::api::error::{ApiResult, ErrorCode};
use crate::api::reader::Reader;
use crate::api::state::Api;
use crate::history::{HistoryGap, PastPacket, PastRules};
use crate::query::PeerQuery;
use crate::view::RuleJson;

/// A client's clock may be this far ahead.
const MAX_CLOCK_SKEW_MS: u64 = 60_000;

#[derive(Serialize)]
pub(super) struct PastExplanation {
    verdict: Verdict,
    reason: &'static str,
    packet: DescribedPacket,
    /// `None` too if the rule reaches other destinations than the token's.
    rule: Option<RuleJson>,
    /// The other rules of that time for the packet's addresses.
    other_rules: Vec<RuleJson>,
    at_unix_ms: u64,
    site_name: String,
    /// Empty if the history of that time is complete.
    warnings: Vec<&'static str>,
}

/// Returns the rule that decides `packet`, by the precedence of a real filter.
fn find_deciding_rule(
    rules: &[EnforcedRule],
    sets: SourceSets,
    packet: &DescribedPacket,
) -> Option<RuleMatch> {
    let filter = Filter::new();
    filter.apply([FilterChange::ReplaceAllSets(sets)]);
    let enforced = rules
        .iter()
        .map(|it| (it.rule.decode_for_filter(), it.is_observed));
    filter.apply(
        enforced
            .filter(|(rule, observe)| !(*observe && rule.action == Action::Allow))
            .map(|(rule, observe)| FilterChange::Upsert {
                rule: Arc::new(rule),
                observe,
            }),
    );
    filter.find_packet_rule(&packet.header, packet.get_payload())
}

pub(super) async fn explain_past_packet(
    api: &Api,
    reader: &Reader,
    body: ExplainBody,
) -> ApiResult<PastExplanation> {
    let now_ms = read_system_unix_ms();
    let (packet, unix_ms) = (body.packet, body.at_unix_ms.unwrap_or(now_ms));
    if unix_ms > now_ms + MAX_CLOCK_SKEW_MS {
        let message = format!("at_unix_ms is {unix_ms}, which is in the future");
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    let (site, site_name) = match &body.site {
        Some(name) => (api.fleet.find_site(name).await).map(|site| (site.id, site.name))?,
        None => (
            api.fleet.get_own_site(),
            api.context.config.site_name.clone(),
        ),
    };
    let header = packet.header;
    let query = PeerQuery::PastRules(PastPacket { header, unix_ms }, true);
    let past: PastRules = api.fleet.query_site(site, None, query).await?;
    let warning = match past.gap {
        None => None,
        Some(HistoryGap::UnknownMode) => Some(
            "The history does not say whether observe mode or an override applied at that time, so this assumes that none did.",
        ),
        Some(HistoryGap::MissedChanges) => Some(
            "The site's servers may lack some changes of that time, so the verdict may be wrong. Try another site.",
        ),
        Some(HistoryGap::NoRecords) => {
            return Err(ErrorCode::Gone.with_message(format!(
                "the history of site {site_name} starts after at_unix_ms {unix_ms}"
            )));
        }
    };
    let build_entry = |(rule, is_observed)| EnforcedRule { rule, is_observed };
    let mut rules: Vec<_> = past.rules.into_iter().map(build_entry).collect();
    let matches = rules.iter().map(|entry| entry.rule.decode_match().1);
    let set_names: Vec<_> = matches
        .filter_map(|matcher| matcher.get_source_set_name().cloned())
        .collect();
    let set_warning = (!set_names.is_empty()).then_some(
        "The history does not keep the addresses of sets, so this assumes their present ones.",
    );
    let find_set = |name: Arc<str>| {
        api.context
            .filter
            .find_source_set(&name)
            .map(|set| (name, set))
    };
    let sets = set_names.into_iter().filter_map(find_set).collect();
    let mut found = find_deciding_rule(&rules, sets, &packet);
    if past.destination_mode == Mode::Observe {
        for entry in &mut rules {
            entry.is_observed |= !entry.rule.is_allowlist_entry();
        }
        found = found.map(|it| RuleMatch {
            is_observed: it.action != Action::Allow,
            ..it
        });
    }
    rules.retain(|entry| reader.confinement.includes_rule(&entry.rule));
    let is_deciding =
        |it: &mut EnforcedRule| found.is_some_and(|found| found.id == it.rule.decode_id());
    let rule = rules.extract_if(.., is_deciding).next();
    Ok(PastExplanation {
        verdict: found.map_or(Verdict::Pass, RuleMatch::get_verdict),
        reason: found.map_or("no_rule", get_reason),
        packet,
        rule: rule.map(RuleJson::from),
        other_rules: rules.into_iter().map(RuleJson::from).collect(),
        at_unix_ms: unix_ms,
        site_name,
        warnings: warning.into_iter().chain(set_warning).collect(),
    })
}
