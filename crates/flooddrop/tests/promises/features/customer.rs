//! A customer, whose token has a prefix and a quota.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::Context;
use super::client::{Request, get_json};
use super::record::QuotaWrite;
use crate::fleet::{AGENTS, SITE_COUNT, sleep_ms};
use crate::record::read_clock_ms;

/// It has half of the floods' victims.
pub(super) const CUSTOMER_PREFIX: &str = "198.18.0.0/17";
pub(super) const RULE_QUOTA: usize = 6;
const OTHER_ADDRESS: &str = "198.18.136.1";

const PERMITTED_PATHS: [&str; 15] = [
    "/v1/rules",
    "/v1/rules?search=private",
    "/v1/fleet/rules",
    "/v1/fleet/victims",
    "/v1/feeds",
    "/v1/sets",
    "/v1/suppressions",
    "/v1/attacks",
    "/v1/attacks?since_unix_ms=1",
    "/v1/events",
    "/v1/history",
    "/v1/history?site=1&category=policy",
    "/v1/report",
    "/v1/status",
    "/v1/directory",
];
const FORBIDDEN_PATHS: [&str; 8] = [
    "/v1/policy",
    "/v1/tokens",
    "/v1/fleet",
    "/v1/traffic",
    "/v1/revocations",
    "/v1/sets/set-5",
    "/v1/keys",
    "/metrics",
];

/// Collects every string and key. A server's number is collected as `server=NUMBER`.
fn collect_strings(value: &Value, strings: &mut Vec<String>) {
    match value {
        Value::String(text) => strings.push(text.clone()),
        Value::Array(values) => values.iter().for_each(|it| collect_strings(it, strings)),
        Value::Object(object) => {
            let server = object.get("server").and_then(Value::as_u64);
            strings.extend(server.map(|number| format!("server={number}")));
            strings.extend(object.keys().cloned());
            object.values().for_each(|it| collect_strings(it, strings));
        }
        _ => {}
    }
}

/// Records the strings of the reply, also of an error.
fn read_as_customer(context: &Context<'_>, agent: usize, request: Request<'_>) {
    let Some((_, bytes)) = request.fetch_bytes(context.fleet, agent) else {
        return;
    };
    let lines = || {
        String::from_utf8_lossy(&bytes)
            .lines()
            .map(Value::from)
            .collect()
    };
    let mut strings = Vec::new();
    let reply = serde_json::from_slice(&bytes).unwrap_or_else(|_| lines());
    collect_strings(&reply, &mut strings);
    let entries = strings
        .into_iter()
        .map(|text| (request.path.to_owned(), text));
    let mut record = context.fleet.lock_record();
    record.features.customer_strings.extend(entries);
}

/// Requests, by their IDs, a rule and an attack that concern only other destinations.
fn access_other_objects(context: &Context<'_>, agent: usize, token: &str) {
    for (name, address_pointer) in [("rules", "/match/dst_addr"), ("attacks", "/victim")] {
        let listing = get_json(
            context.fleet,
            agent,
            &format!("/v1/{name}?limit=20&address={OTHER_ADDRESS}"),
        );
        let listing = listing.unwrap_or_default();
        let mut objects = listing[name].as_array().into_iter().flatten();
        let is_other = |it: &&Value| {
            it.pointer(address_pointer)
                .is_none_or(|it| it == OTHER_ADDRESS)
        };
        if let Some(id) = objects
            .find(is_other)
            .and_then(|object| object["id"].as_str())
        {
            let path = format!("/v1/{name}/{id}");
            for method in ["GET", "DELETE"] {
                let request = Request::new(method, &path, &Value::Null);
                context.send_forbidden_request(agent, request.with_token(token));
            }
        }
    }
}

pub(super) fn read_everything(context: &Context<'_>, token: &str, random: &mut SmallRng) {
    while context.is_running() {
        let agent = random.random_range(AGENTS);
        let site = random.random_range(0..SITE_COUNT).to_string();
        let packet =
            json!({"dst_addr": "198.18.34.1", "protocol": "udp", "src_port": 123, "length": 468});
        let (path, body) = match random.random_range(0..10) {
            0 => ("/v1/top", json!({"site": site, "duration_ms": 200})),
            1 => ("/v1/explain", json!({"packet": packet, "site": site})),
            2 => ("/metrics/site", Value::Null),
            _ => (*PERMITTED_PATHS.choose(random).unwrap(), Value::Null),
        };
        let method = if body.is_null() { "GET" } else { "POST" };
        read_as_customer(
            context,
            agent,
            Request::new(method, path, &body).with_token(token),
        );

        let other_match = json!({"dst_addr": OTHER_ADDRESS, "protocol": "gre"});
        let (method, path, body) = match random.random_range(0..6) {
            0 => (
                "POST",
                "/v1/captures",
                json!({"match": {"dst_addr": "198.18.0.1"}, "duration_ms": 100}),
            ),
            1 => (
                "POST",
                "/v1/rules",
                json!({"action": "allow", "match": other_match}),
            ),
            2 => (
                "PUT",
                "/v1/sets/set-5",
                json!({"addresses": ["fd00:fffe::1"]}),
            ),
            3 => (
                "POST",
                "/v1/top",
                json!({"by": ["dns_name"], "duration_ms": 100}),
            ),
            _ => ("GET", *FORBIDDEN_PATHS.choose(random).unwrap(), Value::Null),
        };
        context.send_forbidden_request(agent, Request::new(method, path, &body).with_token(token));
        if random.random_bool(0.1) {
            access_other_objects(context, agent, token);
        }
        sleep_ms(50);
    }
}

/// Creates rules more often than it withdraws them, so that concurrent clients meet the quota.
pub(super) fn fill_quota(context: &Context<'_>, token: &str, random: &mut SmallRng) {
    let mut ids: Vec<String> = Vec::new();
    while context.is_running() {
        let withdrawn_id = ids.pop_if(|_| random.random_bool(0.3));
        let port = random.random_range(1..1024);
        let rule = json!({"action": "drop", "match": {"dst_addr": "198.18.1.1", "protocol": "udp", "dst_port": port}});
        let path = (withdrawn_id.as_ref()).map(|id| format!("/v1/rules/{id}"));
        let request = match &path {
            Some(path) => Request::new("DELETE", path, &Value::Null),
            None => Request::new("POST", "/v1/rules", &rule),
        };
        let start_ms = read_clock_ms();
        let reply = request
            .with_token(token)
            .complete_write(context.fleet, random);
        let write = QuotaWrite {
            time: start_ms..read_clock_ms(),
            is_creation: path.is_none(),
            status: reply.status,
        };
        context
            .fleet
            .lock_record()
            .features
            .quota_writes
            .push(write);
        match reply.status {
            201 => ids.extend(reply.body["id"].as_str().map(str::to_owned)),
            200 => {}
            _ => ids.extend(withdrawn_id),
        }
        sleep_ms(random.random_range(0..200));
    }
}
