//! The client that polls which items of the registers are in force at one agent.

use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use super::Context;
use super::client::{Request, get_json};
use super::record::{Item, Kind, Reading, Register};
use crate::fleet::{AGENTS, sleep_ms};
use crate::record::read_clock_ms;

/// The API caches the tokens for 100 ms, so they are read this long after the revision.
const TOKEN_CACHE_MS: u64 = 700;

/// Returns the items of the latest three versions, and of one older version.
fn select_items(context: &Context<'_>, register: Register, random: &mut SmallRng) -> Vec<Item> {
    let record = context.fleet.lock_record();
    let Some(latest) = record.features.list_writes(register).next_back() else {
        return Vec::new();
    };
    let versions = (1..=latest.version).rev().take(3);
    let versions = versions.chain([random.random_range(1..=latest.version)]);
    match register.kind {
        Kind::Batch | Kind::Rule | Kind::Token | Kind::Host => versions.map(Item::First).collect(),
        kind => versions
            .flat_map(|version| [Item::First, Item::Last, Item::Allowlisted].map(|it| it(version)))
            .chain((kind != Kind::Import).then_some(Item::Stable))
            .collect(),
    }
}

fn list_items(
    context: &Context<'_>,
    is_credential: bool,
    random: &mut SmallRng,
) -> Vec<(Register, Item)> {
    let mut items = Vec::new();
    for &register in &context.registers {
        if matches!(register.kind, Kind::Token | Kind::Host) == is_credential {
            let selected = select_items(context, register, random);
            items.extend(selected.into_iter().map(|item| (register, item)));
        }
    }
    items
}

/// Reads the status, calls `fetch_items`, and records both. Returns whether the agent was ready.
fn record_reading(
    context: &Context<'_>,
    agent: usize,
    fetch_items: impl FnOnce(bool) -> Option<Vec<(Register, Item, bool)>>,
) -> Option<bool> {
    let start_ms = read_clock_ms();
    let status = get_json(context.fleet, agent, "/v1/status")?;
    let is_ready = status["ready"] == true;
    let reading = Reading {
        items: fetch_items(is_ready)?,
        agent,
        time: start_ms..read_clock_ms(),
        is_ready,
        revision: status["revision"].as_u64().unwrap(),
    };
    context.fleet.lock_record().features.readings.push(reading);
    Some(is_ready)
}

/// Returns whether `agent` accepts the token, or has the host in its directory.
fn fetch_credential_state(
    context: &Context<'_>,
    agent: usize,
    register: Register,
    item: Item,
) -> Option<bool> {
    let Item::First(version) = item else {
        return None;
    };
    if register.kind == Kind::Host {
        let directory = get_json(context.fleet, agent, "/v1/directory")?;
        let quoted_name = json!(register.get_name(version)).to_string();
        return Some(directory.to_string().contains(&quoted_name));
    }
    let token = context.tokens.lock().unwrap().get(&version)?.clone();
    let request = Request::new("GET", "/v1/overrides", &Value::Null).with_token(&token);
    let (status, _) = request.fetch_bytes(context.fleet, agent)?;
    matches!(status, 200 | 401).then_some(status == 200)
}

pub(super) fn observe_credentials(context: &Context<'_>, agent: usize, random: &mut SmallRng) {
    while context.is_running() {
        record_reading(context, agent, |is_ready| {
            sleep_ms(TOKEN_CACHE_MS);
            let items = list_items(context, true, random).into_iter();
            let fetch_state = |(register, item)| {
                let state = fetch_credential_state(context, agent, register, item)?;
                Some((register, item, state))
            };
            is_ready.then(|| items.filter_map(fetch_state).collect())
        });
        sleep_ms(100);
    }
}

pub(super) fn observe_verdicts(context: &Context<'_>, agent: usize, random: &mut SmallRng) {
    while context.is_running() {
        let is_ready = record_reading(context, agent, |_| {
            let items = list_items(context, false, random);
            let headers = (items.iter()).map(|(register, item)| register.build_header(*item));
            let body = json!({"packets": headers.collect::<Vec<_>>()});
            let reply =
                Request::new("POST", "/v1/classify", &body).fetch_json(context.fleet, agent)?;
            let verdicts = items.into_iter().zip(reply["verdicts"].as_array()?);
            Some(
                verdicts
                    .map(|((register, item), it)| (register, item, it == "drop"))
                    .collect(),
            )
        });
        // A wrong state at start-up, or between two steps of a list, may be brief.
        sleep_ms(match (AGENTS.contains(&agent), is_ready) {
            (true, Some(true)) => 80,
            (true, _) => 20,
            (false, _) => 500,
        });
    }
}
