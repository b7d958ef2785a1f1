//! `explain`: why a packet passes or is dropped.

use anyhow::Result;
use flooddrop_core::{Match, Prefix};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Session;
use super::rule_list::{format_rule_details, format_rule_properties, format_rule_table};
use crate::arguments::{parse_match_terms, parse_time};
use crate::format::{
    format_fields, format_rule_line, format_suppression, format_text, format_time, get_items,
    join_items,
};
use crate::query::QueryParameters;
use crate::rule_file::{ListedRule, ONE_WAY_FLOW_NOTE, RuleSpecification};

/// The fields by which `spare=opening` recognizes a packet.
const SPARE_FIELDS: [&str; 3] = ["payload_prefix", "dst_port", "length"];
const MAX_CANDIDATE_RULES: usize = 10;
/// In ascending order of precedence.
const ACTIONS: [&str; 4] = ["rate_limit", "challenge", "drop", "allow"];

#[derive(Debug, clap::Args)]
pub(super) struct ExplainCommand {
    /// The packet's header. An omitted field is zero. `dns_name` makes the payload a query for that
    /// name, and `payload=OFFSET:HEX` sets some of its bytes
    #[arg(required = true, value_name = "FIELD=VALUE")]
    terms: Vec<String>,
    /// Use the rules of this age (2h) or UTC time (2027-01-08T14:30), from the history
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<u128>,
    /// Use the rules of this site, from its history
    #[arg(long, value_name = "SITE")]
    site: Option<String>,
}

impl ExplainCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let packet = parse_match_terms(&self.terms)?;
        let mut body = json!({"packet": packet});
        if self.at.is_some() || self.site.is_some() {
            (body["at_unix_ms"], body["site"]) = (json!(self.at), json!(self.site));
        }
        let mut reply =
            (session.client).post_query("/v1/explain", &QueryParameters::default(), &body)?;
        reply["candidate_rules"] = match reply["other_rules"].as_array() {
            Some(rules) => {
                let is_candidate =
                    |rule: &&Value| may_take_precedence(rule, &packet, &reply["rule"]);
                let candidates = rules.iter().filter(is_candidate).take(MAX_CANDIDATE_RULES);
                candidates.cloned().collect()
            }
            None => find_candidate_rules(session, &packet, &reply["rule"])?.into(),
        };
        let is_decided = get_items(&reply["candidate_rules"]).is_empty()
            && !parse_match(&reply["rule"]).is_some_and(|matcher| {
                depends_on_omitted_field(&reply["rule"]["action"], &matcher, &packet)
            });
        reply["is_decided"] = is_decided.into();
        session
            .output
            .print_result(&reply, |reply| format_explanation(session, reply))
    }
}

fn format_explanation(session: &Session, reply: &Value) -> String {
    let (rule, id) = (&reply["rule"], format_text(&reply["rule"]["id"]));
    let cause = match reply["reason"].as_str() {
        Some(reason) if rule.is_null() && reason != "no_rule" => {
            format!(
                "a rule that also applies to other destinations than this token's matches ({reason})"
            )
        }
        Some("drop_rule") => format!("rule {id} matches"),
        Some("allowlisted") => format!("allowlist entry {id} matches"),
        Some("rate_limited") if rule["per_source"] == true => {
            format!(
                "up to the rate limit of rule {id} for its source, and any other limit or challenge"
            )
        }
        Some("rate_limited") => format!("up to the rate limit of rule {id}"),
        Some("challenged") => format!("once its sender answers the challenge of rule {id}"),
        Some("observed") => format!("rule {id} matches, but only observes"),
        Some("no_rule") => "no rule matches".to_owned(),
        _ => format_text(&reply["reason"]),
    };
    let condition = if reply["is_decided"] == true {
        ""
    } else {
        "undecided: the verdict depends on omitted fields\nIf they are zero, "
    };
    let mut sections = vec![format!(
        "{condition}{}: {cause}\nPacket: {}",
        format_text(&reply["verdict"]),
        format_fields(&reply["packet"])
    )];
    let is_past = !reply["at_unix_ms"].is_null();
    sections.extend(is_past.then(|| {
        let (site, time) = (
            format_text(&reply["site_name"]),
            format_time(&reply["at_unix_ms"]),
        );
        let warnings = join_items(&reply["warnings"], "", |it| format!(" {}", format_text(it)));
        format!("These were the rules of {site} at {time}.{warnings}")
    }));
    let spares_flow = rule["origin"] == "operator"
        && reply["packet"]["protocol"] == "udp"
        && reply["packet"]["connection"] != "closed"
        && ListedRule::deserialize(rule)
            .is_ok_and(|rule| RuleSpecification::from(rule).spares_one_way_flows());
    sections.extend(spares_flow.then(|| ONE_WAY_FLOW_NOTE.to_owned()));
    sections.extend(
        get_items(&reply["suppressions"])
            .iter()
            .map(format_suppression),
    );
    // The history has no counters, and not the renewals of an expiry.
    sections.extend((!rule.is_null()).then(|| {
        if is_past {
            format_rule_properties(session, rule, [])
        } else {
            format_rule_details(session, rule)
        }
    }));
    if let rules @ [_, ..] = get_items(&reply["candidate_rules"]) {
        sections.push(format!(
            "With other values in the omitted fields, rules such as these decide:\n{}",
            if is_past {
                join_items(&reply["candidate_rules"], "\n", format_rule_line)
            } else {
                format_rule_table(rules)
            }
        ));
    }
    sections.join("\n\n")
}

fn parse_match(rule: &Value) -> Option<Match> {
    Match::deserialize(&rule["match"]).ok()
}

fn depends_on_omitted_field(action: &Value, matcher: &Match, packet: &Match) -> bool {
    let (conditions, given) = (json!(matcher), json!(packet));
    let mut names = conditions
        .as_object()
        .into_iter()
        .flatten()
        .map(|(name, _)| name.as_str())
        // Only some protocols have ports, flags and so on.
        .chain(
            matcher
                .iter_protocols()
                .all(|number| number != 0)
                .then_some("protocol"),
        );
    // An allowlist entry covers a later fragment whatever its transport conditions.
    !matcher
        .get_later_fragment_match()
        .is_some_and(|fragments| action == "allow" && fragments.covers(packet))
        && names.any(|name| match name {
            "spare" => SPARE_FIELDS.iter().any(|field| given.get(field).is_none()),
            _ => given.get(name).is_none(),
        })
}

fn get_precedence(rule: &Value) -> Option<usize> {
    let index = ACTIONS.iter().position(|action| rule["action"] == *action);
    index.filter(|_| rule["mode"] != "observe")
}

/// Returns the actions that would change the verdict of `deciding_rule`.
fn list_preceding_actions(deciding_rule: &Value) -> &'static [&'static str] {
    // An allowlist entry changes nothing for a packet that passes anyway.
    get_precedence(deciding_rule).map_or(&ACTIONS[..3], |index| &ACTIONS[index + 1..])
}

/// Returns whether `rule` agrees with the given fields of `packet`, and would take precedence over
/// `deciding_rule`.
fn may_take_precedence(rule: &Value, packet: &Match, deciding_rule: &Value) -> bool {
    let actions = list_preceding_actions(deciding_rule);
    get_precedence(rule).is_some_and(|index| actions.contains(&ACTIONS[index]))
        && parse_match(rule).is_some_and(|matcher| {
            matcher.overlaps(packet) && depends_on_omitted_field(&rule["action"], &matcher, packet)
        })
}

/// Returns the live rules for which [`may_take_precedence`] holds.
fn find_candidate_rules(
    session: &Session,
    packet: &Match,
    deciding_rule: &Value,
) -> Result<Vec<Value>> {
    let mut candidates: Vec<Value> = Vec::new();
    let query = QueryParameters::default().with("group", true);
    let select_address = |address| query.clone().with("address", address);
    // A rule may have a condition on only the address that is omitted.
    let select_field = |name: &str, given: Prefix| {
        query
            .clone()
            .with("search", format!("{name}={}", given.truncate(0)))
    };
    let queries = match [packet.dst_addr, packet.src_addr] {
        [Some(destination), Some(source)] => {
            vec![select_address(destination), select_address(source)]
        }
        [Some(given), None] => vec![select_address(given), select_field("src_addr", given)],
        [None, Some(given)] => vec![select_address(given), select_field("dst_addr", given)],
        [None, None] => vec![query.clone()],
    };
    let source_query = packet.src_addr.map(select_address);
    let actions = list_preceding_actions(deciding_rule);
    for (query, action) in queries
        .iter()
        .flat_map(|query| std::iter::repeat(query).zip(actions.iter().rev()))
    {
        // Only the search for the source tells whether a set has it.
        let includes_sets = source_query.as_ref().is_none_or(|other| other == query);
        let is_candidate = |rule: &&Value| {
            may_take_precedence(rule, packet, deciding_rule)
                && (includes_sets
                    || parse_match(rule).is_some_and(|it| it.get_source_set_name().is_none()))
        };
        let mut cursor = Some(String::new());
        while cursor.is_some() && candidates.len() < MAX_CANDIDATE_RULES {
            let query = query
                .clone()
                .with("action", action)
                .with_optional("cursor", cursor);
            let page = session.client.query_json("/v1/rules", &query)?;
            cursor = page["next_cursor"].as_str().map(str::to_owned);
            for rule in get_items(&page["rules"]).iter().filter(is_candidate) {
                if candidates.len() < MAX_CANDIDATE_RULES
                    && candidates.iter().all(|listed| listed["id"] != rule["id"])
                {
                    candidates.push(rule.clone());
                }
            }
        }
    }
    Ok(candidates)
}
