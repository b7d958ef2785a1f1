//! The workload of long lists, sets, tokens, enrollment, history, reports and captures.

pub(crate) mod checkers;
mod client;
mod customer;
mod hosts;
mod observer;
mod planted_bugs;
mod queries;
pub(crate) mod record;
mod registers;

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Scope};

use rand::rngs::SmallRng;
use serde_json::json;

use self::client::{Request, get_json};
use self::record::{Kind, Register};
use crate::fleet::{AGENTS, Fleet, REPLICAS, sleep_ms};
use crate::observer::{Subject, observe_agent};
use crate::record::read_clock_ms;
use crate::scenarios::features::limit_replica_links;
use crate::traffic::export_samples;
use crate::workload::fork_random;

/// What a run adds to the basic clients.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// Sites of one enrolled host each. From 30 on, the fleet has hubs.
    pub(crate) enrolled_site_count: usize,
    /// Limits the replicas' links, and overloads them. Needs root and a network namespace.
    pub(crate) has_overload: bool,
}

struct Context<'a> {
    fleet: &'a Fleet,
    registers: Vec<Register>,
    /// The secret of each version of the token register.
    tokens: Mutex<HashMap<u16, String>>,
    is_stopped: AtomicBool,
}

impl Context<'_> {
    fn is_running(&self) -> bool {
        !self.is_stopped.load(Ordering::Relaxed)
    }

    fn sleep_while_running(&self, duration_ms: u64) {
        let end_ms = read_clock_ms() + duration_ms;
        while self.is_running() && read_clock_ms() < end_ms {
            sleep_ms(20);
        }
    }

    fn send_forbidden_request(&self, agent: usize, request: Request<'_>) {
        if let Some((status, _)) = request.fetch_bytes(self.fleet, agent) {
            let Request { method, path, .. } = request;
            let description = format!("{method} {path} at agent {agent} at {}", read_clock_ms());
            let mut record = self.fleet.lock_record();
            record
                .features
                .forbidden_requests
                .push((description, status));
        }
    }
}

fn spawn_client<'scope>(
    scope: &'scope Scope<'scope, '_>,
    random: &mut SmallRng,
    run_client: impl FnOnce(&mut SmallRng) + Send + 'scope,
) {
    let mut random = fork_random(random);
    scope.spawn(move || run_client(&mut random));
}

/// Stops the clients when it is dropped, also by a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn list_registers(load: Load) -> Vec<Register> {
    let kinds = [Kind::LargeFeed, Kind::SlowFeed, Kind::ConditionFeed]
        .into_iter()
        .chain([Kind::LargeSet, Kind::SmallSet, Kind::Token, Kind::Host])
        .chain([Kind::Rule; 3])
        .chain([Kind::Import])
        .chain([Kind::Batch; 4].into_iter().filter(|_| load.has_overload));
    let registers = kinds
        .zip(1..)
        .map(|(kind, number)| Register { kind, number });
    registers.collect()
}

fn needs_level_4(register: Register) -> bool {
    matches!(
        register.kind,
        Kind::ConditionFeed | Kind::LargeSet | Kind::SmallSet | Kind::Host
    )
}

/// Runs the clients that need feature level 4, once the log has it.
fn run_level_4_clients(context: &Context<'_>, random: &mut SmallRng) {
    let fleet = context.fleet;
    while get_json(fleet, 0, "/v1/feature-level").is_none_or(|reply| reply["level"] != 4) {
        if !context.is_running() {
            return;
        }
        sleep_ms(500);
    }
    let customer = json!({
        "name": "customer", "access": "operator",
        "prefixes": [customer::CUSTOMER_PREFIX], "rule_quota": customer::RULE_QUOTA,
    });
    let analyst = json!({"name": "private-analyst", "access": "operator"});
    let [customer_token, analyst_token] = &[customer, analyst].map(|body| {
        let reply = Request::new("POST", "/v1/tokens", &body).save_write(fleet, random);
        reply["token"].as_str().unwrap_or_default().to_owned()
    });
    thread::scope(|scope| {
        for &register in context.registers.iter().filter(|it| needs_level_4(**it)) {
            spawn_client(scope, random, move |random| match register.kind {
                Kind::Host => hosts::enroll_and_revoke_hosts(context, register, random),
                _ => registers::write_versions(context, register, random),
            });
        }
        let clients: [fn(&Context<'_>, &str, &mut SmallRng); 3] = [
            customer::read_everything,
            customer::fill_quota,
            customer::fill_quota,
        ];
        for client in clients {
            spawn_client(scope, random, move |it| client(context, customer_token, it));
        }
        spawn_client(scope, random, |it| queries::query_history(context, it));
        spawn_client(scope, random, |it| queries::query_totals(context, it));
        spawn_client(scope, random, |it| queries::query_incidents(context, it));
        queries::inspect_traffic(context, analyst_token, random);
    });
}

/// Runs the clients while `run_faults` runs.
pub(crate) fn run_clients(
    fleet: &Fleet,
    load: Load,
    random: &mut SmallRng,
    run_faults: impl FnOnce(&mut SmallRng),
) {
    if load.has_overload {
        limit_replica_links(fleet);
    }
    let mut policy = fleet.retry_request("GET", "/v1/policy", None);
    policy["rule_limit"] = json!(1_000_000);
    fleet.retry_request("PUT", "/v1/policy", Some(&policy));
    let entry = json!({"action": "allow", "match": {"src_addr": registers::ALLOWLISTED_SOURCE}});
    fleet.retry_request("POST", "/v1/rules", Some(&entry));
    let enrolled_agents = REPLICAS.end..REPLICAS.end + load.enrolled_site_count;
    let mut hosts = hosts::add_sites(fleet, enrolled_agents.clone());
    let context = &Context {
        fleet,
        registers: list_registers(load),
        tokens: Mutex::default(),
        is_stopped: AtomicBool::new(false),
    };
    let is_running = &|| context.is_running();
    thread::scope(|scope| {
        let _guard = StopGuard(&context.is_stopped);
        for agent in AGENTS {
            spawn_client(scope, random, move |random| {
                observer::observe_credentials(context, agent, random);
            });
            spawn_client(scope, random, move |random| {
                observe_agent(fleet, agent, Subject::Floods, random, is_running);
            });
        }
        for agent in AGENTS.chain(enrolled_agents) {
            spawn_client(scope, random, move |random| {
                observer::observe_verdicts(context, agent, random);
            });
        }
        for &register in context.registers.iter().filter(|it| !needs_level_4(**it)) {
            spawn_client(scope, random, move |random| {
                registers::write_versions(context, register, random);
            });
        }
        spawn_client(scope, random, |it| {
            export_samples(fleet, true, it, is_running);
        });
        spawn_client(scope, random, |it| run_level_4_clients(context, it));
        if !hosts.is_empty() {
            spawn_client(scope, random, |it| {
                hosts::fail_hosts(context, &mut hosts, it);
            });
        }
        run_faults(random);
    });
}
