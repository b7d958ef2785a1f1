//! The content of each register's versions, and the clients that write them.

use std::net::Ipv6Addr;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::Context;
use super::client::{OPERATOR_NAME, Reply, Request};
use super::record::{Item, Kind, Outcome, Register, VersionWrite};
use crate::fleet::{AGENTS, sleep_ms};
use crate::record::read_clock_ms;

/// Allowlisted before any register is written. Every set has it, and every condition matches it.
pub(super) const ALLOWLISTED_SOURCE: &str = "fd00:ffff::1";
pub(super) const IMPORT_TTL_MS: u64 = 4000;
const DESTINATION: &str = "2001:db8:ffff::1";
/// The indexes of a version's entries. The bulk entries lie between the first and the last.
const FIRST_INDEX: u16 = 0;
const LAST_INDEX: u16 = 0xfffe;
const ALLOWLISTED_INDEX: u16 = 0xffff;
/// The position in a batch of the operation that is checked.
const BATCH_PROBE_INDEX: usize = 6000;

impl Register {
    /// The low bits are scattered, so that a list neither joins into ranges nor compresses.
    pub(super) fn get_address(self, version: u16, index: u16) -> Ipv6Addr {
        let hash = (u32::from(index) << 16 | u32::from(version)).wrapping_mul(0x9e37_79b1);
        let prefix = Ipv6Addr::new(0xfd00, self.number, version, index, 0, 0, 0, 0);
        Ipv6Addr::from_bits(prefix.to_bits() | u128::from(hash) << 16)
    }

    /// The customer must see none of these names, except those of sets.
    pub(super) fn get_name(self, version: u16) -> String {
        match self.kind {
            Kind::LargeSet | Kind::SmallSet => format!("set-{}", self.number),
            Kind::Token | Kind::Host => format!("private-{}-{version}", self.number),
            _ => format!("private-{}", self.number),
        }
    }

    /// Returns the header that shows whether `item` is in force.
    pub(super) fn build_header(self, item: Item) -> Value {
        let has_allowlist = matches!(self.kind, Kind::LargeFeed | Kind::SlowFeed | Kind::Import);
        let (version, index) = match item {
            Item::First(version) => (version, FIRST_INDEX),
            Item::Last(version) => (version, LAST_INDEX),
            Item::Stable => (0, FIRST_INDEX),
            Item::Allowlisted(version) => (version, ALLOWLISTED_INDEX),
        };
        let mut header = json!({
            "src_addr": self.get_address(version, index), "dst_addr": DESTINATION,
            "protocol": "udp", "dst_port": 53, "length": 200,
        });
        if index == ALLOWLISTED_INDEX && !has_allowlist {
            header["src_addr"] = json!(ALLOWLISTED_SOURCE);
        }
        if self.kind == Kind::ConditionFeed && index == LAST_INDEX {
            header["payload"] = json!(format!("8:c0ffee{version:04x}"));
        } else if self.kind == Kind::ConditionFeed {
            header["dns_name"] = json!(format!("WWW.v{version}.example"));
        }
        header
    }

    fn list_addresses(self, version: u16, random: &mut SmallRng) -> Vec<Ipv6Addr> {
        let bulk_counts: &[u16] = match self.kind {
            Kind::LargeFeed => &[10, 3000, 4500, 6000],
            Kind::LargeSet => &[10, 8000, 20_000],
            Kind::Batch => &[9000],
            Kind::Import => &[100, 1000, 5000],
            _ => &[3],
        };
        let indexes = (FIRST_INDEX..*bulk_counts.choose(random).unwrap()).chain([LAST_INDEX]);
        let addresses = indexes.map(|index| self.get_address(version, index));
        addresses.collect()
    }

    /// The allowlist entry and the drop rule that it overrides are at random positions.
    fn list_rules(self, version: u16, random: &mut SmallRng) -> Vec<Value> {
        let build_rule = |action, source| json!({"action": action, "match": {"src_addr": source}});
        let addresses = self.list_addresses(version, random).into_iter();
        let mut rules: Vec<_> = addresses
            .map(|address| build_rule("drop", address.to_string()))
            .collect();
        let allowlisted = self.get_address(version, ALLOWLISTED_INDEX);
        let stable = format!("{}/{}", self.get_address(0, 0), 112 + version % 16);
        for (action, source) in [
            ("allow", allowlisted.to_string()),
            ("drop", format!("{allowlisted}/120")),
            ("drop", stable),
        ] {
            let position = random.random_range(0..=rules.len());
            rules.insert(position, build_rule(action, source));
        }
        rules
    }

    /// Returns the method, path and body that create `version`.
    fn build_creation(self, version: u16, random: &mut SmallRng) -> (&'static str, String, Value) {
        let name = self.get_name(version);
        let replace_feed = |rules| ("PUT", format!("/v1/feeds/{name}"), json!({"rules": rules}));
        match self.kind {
            Kind::LargeFeed | Kind::SlowFeed => replace_feed(self.list_rules(version, random)),
            Kind::ConditionFeed => {
                let conditions = [
                    ("dns_name", "v0.example".to_owned()),
                    ("dns_name", format!("v{version}.example")),
                    ("payload", format!("8:c0ffee{version:04x}")),
                ];
                let rules = conditions.map(|(key, value)| {
                    json!({"action": "drop", "match": {"dst_addr": DESTINATION, key: value}})
                });
                replace_feed(rules.into())
            }
            Kind::LargeSet | Kind::SmallSet => {
                let mut addresses = self.list_addresses(version, random);
                addresses.extend([self.get_address(0, 0), ALLOWLISTED_SOURCE.parse().unwrap()]);
                let body = json!({"addresses": addresses});
                ("PUT", format!("/v1/sets/{name}"), body)
            }
            Kind::Import => {
                let mut rules = self.list_rules(version, random);
                for rule in &mut rules {
                    rule["ttl_s"] = json!(IMPORT_TTL_MS / 1000);
                }
                ("POST", "/v1/rules/import".into(), json!({"rules": rules}))
            }
            Kind::Batch => {
                let build_operation = |source| {
                    let rule = json!({"action": "drop", "match": {"src_addr": source}, "ttl_s": IMPORT_TTL_MS / 1000});
                    json!({"operation": "create", "rule": rule})
                };
                let mut addresses = self.list_addresses(version, random);
                addresses.swap(FIRST_INDEX.into(), BATCH_PROBE_INDEX);
                let operations: Vec<_> = addresses.into_iter().map(build_operation).collect();
                (
                    "POST",
                    "/v1/rules/batch".into(),
                    json!({"operations": operations}),
                )
            }
            Kind::Rule => {
                let source = self.get_address(version, FIRST_INDEX);
                let body = json!({"action": "drop", "match": {"src_addr": source}});
                ("POST", "/v1/rules".into(), body)
            }
            Kind::Token => {
                let body = json!({"name": name, "access": "operator"});
                ("POST", "/v1/tokens".into(), body)
            }
            Kind::Host => unreachable!("`join` creates a host"),
        }
    }

    fn get_pause_ms(self) -> Range<u64> {
        match self.kind {
            Kind::SlowFeed => 7000..9000,
            Kind::LargeFeed | Kind::LargeSet | Kind::Import | Kind::Token => 1000..4000,
            Kind::Rule => 0..100,
            _ => 100..800,
        }
    }
}

/// Records the write of `register`'s next version, which `send_version` performs.
pub(super) fn record_write(
    context: &Context<'_>,
    register: Register,
    is_removal: bool,
    send_version: impl FnOnce(u16) -> Reply,
) -> (VersionWrite, Value) {
    let mut record = context.fleet.lock_record();
    let previous = record.features.list_writes(register).next_back();
    let mut write = VersionWrite {
        register,
        version: previous.map_or(1, |write| write.version + 1),
        is_removal,
        time: read_clock_ms()..u64::MAX,
        agent: 0,
        attempt_count: 0,
        overload_count: 0,
        outcome: Outcome::Unknown,
    };
    let index = record.features.writes.len();
    record.features.writes.push(write.clone());
    drop(record);
    let reply = send_version(write.version);
    write.time.end = read_clock_ms();
    write.agent = reply.agent;
    write.attempt_count = reply.attempt_count;
    write.overload_count = reply.overload_count;
    write.outcome = match reply.status {
        ..300 => Outcome::Saved {
            revision: reply.body["revision"].as_u64().unwrap(),
        },
        503 => Outcome::Unknown,
        status => Outcome::Refused { status },
    };
    // A valid write is refused only by overload, or by an agent that lacks its token or host as yet.
    let is_unknown_host = reply.status == 404 && register.kind == Kind::Host;
    context.fleet.expect_condition(
        matches!(reply.status, ..300 | 401 | 429 | 503) || is_unknown_host,
        &format!("{write:?} is not refused with {}", reply.body),
    );
    context.fleet.lock_record().features.writes[index] = write.clone();
    (write, reply.body)
}

/// Removes the item at `path`, with new versions until one is not refused.
pub(super) fn remove_item(
    context: &Context<'_>,
    register: Register,
    (method, path): (&str, &str),
    random: &mut SmallRng,
) -> VersionWrite {
    loop {
        let (write, _) = record_write(context, register, true, |_| {
            Request::new(method, path, &Value::Null).complete_write(context.fleet, random)
        });
        if !matches!(write.outcome, Outcome::Refused { .. }) || !context.is_running() {
            return write;
        }
        sleep_ms(100);
    }
}

/// A revoked token must write nothing through any agent, and capture nothing where it was revoked.
fn use_revoked_token(context: &Context<'_>, agent: usize, token: &str, random: &mut SmallRng) {
    let rule = json!({"action": "drop", "match": {"src_addr": "fd00:fffe::1"}});
    let request = Request::new("POST", "/v1/rules", &rule).with_token(token);
    context.send_forbidden_request(random.random_range(AGENTS), request);
    let capture = json!({"site": "1", "duration_ms": 100});
    let request = Request::new("POST", "/v1/captures", &capture).with_token(token);
    context.send_forbidden_request(agent, request);
}

/// Replaces the reply to a batch by the result of the checked operation.
fn select_batch_result(mut reply: Reply) -> Reply {
    if let Some(result) = reply.body["results"].get(BATCH_PROBE_INDEX).cloned() {
        reply.status = serde_json::from_value(result["status"].clone()).unwrap();
        reply.overload_count += usize::from(reply.status == 429);
        if reply.status == 429 && reply.attempt_count > 1 {
            reply.status = 503;
        }
        reply.body = result;
    }
    reply
}

pub(super) fn write_versions(context: &Context<'_>, register: Register, random: &mut SmallRng) {
    let fleet = context.fleet;
    if matches!(register.kind, Kind::LargeSet | Kind::SmallSet) {
        let name = register.get_name(0);
        let addresses = json!({"addresses": [ALLOWLISTED_SOURCE]});
        Request::new("PUT", &format!("/v1/sets/{name}"), &addresses).save_write(fleet, random);
        let rule = json!({"action": "drop", "match": {"src_addr": format!("@{name}")}});
        Request::new("POST", "/v1/rules", &rule).save_write(fleet, random);
    }
    while context.is_running() {
        let (write, reply) = record_write(context, register, false, |version| {
            let (method, path, body) = register.build_creation(version, random);
            let path = format!("{path}?user={OPERATOR_NAME}&reason=private-reason");
            let reply = Request::new(method, &path, &body).complete_write(fleet, random);
            select_batch_result(reply)
        });
        let token = reply["token"].as_str();
        if let Some(token) = token {
            let mut tokens = context.tokens.lock().unwrap();
            tokens.insert(write.version, token.to_owned());
        }
        context.sleep_while_running(random.random_range(register.get_pause_ms()));
        if let Some(id) = reply["id"].as_str().filter(|_| register.kind == Kind::Rule) {
            let path = format!("/v1/rules/{id}");
            remove_item(context, register, ("DELETE", &path), random);
        } else if let Some(token) = token {
            let path = format!("/v1/tokens/{}", register.get_name(write.version));
            let removal = remove_item(context, register, ("DELETE", &path), random);
            if removal.get_revision().is_some() {
                use_revoked_token(context, removal.agent, token, random);
            }
        }
    }
}
