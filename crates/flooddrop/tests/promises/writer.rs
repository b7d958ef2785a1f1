//! The clients that write: churn, allowlist edits and invalid input.

use std::io::Write as _;
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::fleet::{AGENTS, Fleet, RULE_LIMIT, sleep_ms};
use crate::record::{Flood, InvalidWrite, Operation, Rule, Write, read_clock_ms};

pub(crate) const WRITER_COUNT: usize = 3;

/// Returns an unused address in 10.0.0.0/8.
pub(crate) fn allocate_source() -> Ipv4Addr {
    static NEXT_ADDRESS: AtomicU32 = AtomicU32::new(Ipv4Addr::new(10, 0, 0, 1).to_bits());
    Ipv4Addr::from_bits(NEXT_ADDRESS.fetch_add(1, Ordering::Relaxed))
}

/// Sends `write` to random `agents` until one gives a definite reply, and records that.
fn complete_write(
    fleet: &Fleet,
    agents: &Range<usize>,
    mut write: Write,
    random: &mut SmallRng,
) -> Write {
    let mut body = json!({"action": "drop", "match": {"src_addr": write.source}});
    let (method, path) = match &write.operation {
        Operation::Drop { .. } | Operation::Allow => ("POST", "/v1/rules".to_owned()),
        Operation::Update { id } => ("PUT", format!("/v1/rules/{id}")),
        Operation::Withdraw { id } | Operation::Suppress { id } => {
            ("DELETE", format!("/v1/rules/{id}"))
        }
    };
    match write.operation {
        Operation::Drop { ttl_s: Some(ttl_s) } => body["ttl_s"] = json!(ttl_s),
        Operation::Allow => body["action"] = json!("allow"),
        // Every probe's TTL is in this range.
        Operation::Update { .. } => {
            body["match"]["ttl"] = json!(format!("1-{}", 100 + write.idempotency_key % 100));
        }
        _ => {}
    }
    fleet.wait_for_recovery(&format!("{write:?} is answered"), || {
        write.agent = random.random_range(agents.clone());
        write.attempt_count += 1;
        let request = fleet
            .build_request(write.agent, method, &path, &fleet.manifest.get_token())
            .header("Idempotency-Key", write.idempotency_key);
        let reply = fleet.send_request(request, (method != "DELETE").then_some(&body));
        let (status, reply) = reply.unwrap_or((503, json!(null)));
        write.status = status;
        write.acknowledgement = (status < 300).then(|| serde_json::from_value(reply).unwrap());
        !matches!(status, 429 | 503)
    });
    write.time.end = read_clock_ms();
    fleet.lock_record().writes.push(write.clone());
    write
}

pub(crate) fn send_write(
    fleet: &Fleet,
    operation: Operation,
    source: Ipv4Addr,
    random: &mut SmallRng,
) -> Write {
    send_write_through(fleet, &AGENTS, operation, source, random)
}

/// One write in ten is repeated after its reply, with the same `Idempotency-Key`.
fn send_write_through(
    fleet: &Fleet,
    agents: &Range<usize>,
    operation: Operation,
    source: Ipv4Addr,
    random: &mut SmallRng,
) -> Write {
    let write = Write {
        time: read_clock_ms()..u64::MAX,
        idempotency_key: random.random(),
        operation,
        source,
        attempt_count: 0,
        agent: 0,
        status: 0,
        acknowledgement: None,
    };
    if random.random_bool(0.1) {
        complete_write(fleet, agents, write.clone(), random);
    }
    complete_write(fleet, agents, write, random)
}

/// Creates, updates and withdraws rules, so that the log stays near its limit.
pub(crate) fn churn_rules(fleet: &Fleet, random: &mut SmallRng, is_running: &dyn Fn() -> bool) {
    let mut permanent_rules: Vec<(String, Ipv4Addr)> = Vec::new();
    while is_running() {
        if permanent_rules.len() > random.random_range(2..RULE_LIMIT / WRITER_COUNT) {
            let index = random.random_range(0..permanent_rules.len());
            let (id, source) = permanent_rules[index].clone();
            if random.random() {
                send_write(fleet, Operation::Update { id }, source, random);
            } else {
                send_write(fleet, Operation::Withdraw { id }, source, random);
                permanent_rules.swap_remove(index);
            }
        } else {
            let ttl_s = random.random_bool(0.4).then(|| random.random_range(2..=5));
            let write = send_write(fleet, Operation::Drop { ttl_s }, allocate_source(), random);
            if let (None, Some(acknowledgement)) = (ttl_s, write.acknowledgement) {
                permanent_rules.push((acknowledgement.id, write.source));
            }
        }
        sleep_ms(random.random_range(0..40));
    }
}

/// Withdraws one of the automatic rules for `flood`, local or global, through its agents. The
/// request is then repeated.
pub(crate) fn withdraw_automatic_rule(fleet: &Fleet, flood: &Flood, random: &mut SmallRng) {
    withdraw_selected_rule(fleet, flood, random, |rule| {
        rule.get_destination() == Some(flood.victim)
    });
}

/// The same for one of the rules that `is_selected` accepts.
pub(crate) fn withdraw_selected_rule(
    fleet: &Fleet,
    flood: &Flood,
    random: &mut SmallRng,
    is_selected: impl Fn(&Rule) -> bool,
) {
    let id = fleet.lock_record().agents[flood.agents.start]
        .last()
        .and_then(|process| {
            let rules = process.observations.last()?.rules.iter();
            let rule = rules.filter(|rule| is_selected(rule)).choose(random)?;
            Some(rule.id.clone())
        });
    if let Some(id) = id {
        let write = send_write_through(
            fleet,
            &flood.agents,
            Operation::Suppress { id },
            flood.victim,
            random,
        );
        complete_write(
            fleet,
            &flood.agents,
            Write {
                attempt_count: 0,
                ..write
            },
            random,
        );
    }
}

/// Requests a rule whose TTL is under `key`, and records the status of the reply.
pub(crate) fn send_invalid_write(
    fleet: &Fleet,
    agent: usize,
    token: &str,
    key: &str,
    expected_status: u16,
) {
    let source = allocate_source();
    let body = json!({"action": "drop", "match": {"src_addr": source}, key: 60});
    let request = fleet.build_request(agent, "POST", "/v1/rules", token);
    if let Some((status, _)) = fleet.send_request(request, Some(&body)) {
        fleet.lock_record().invalid_writes.push(InvalidWrite {
            source,
            expected_status,
            status,
        });
    }
}

/// Sends unauthorized and malformed writes to one agent, and random bytes to each node of the fleet.
pub(crate) fn send_invalid_input(fleet: &Fleet, random: &mut SmallRng) {
    let manifest = &fleet.manifest;
    let agent = random.random_range(AGENTS);
    for (token, key, expected_status) in [
        ("", "ttl_s", 401),
        ("wrong-token", "ttl_s", 401),
        (&*manifest.get_read_token(), "ttl_s", 401),
        (&*manifest.get_token(), "unknown_key", 400),
    ] {
        send_invalid_write(fleet, agent, token, key, expected_status);
    }
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    for node in &manifest.nodes {
        let bytes: Vec<u8> = (0..random.random_range(1..1200))
            .map(|_| random.random())
            .collect();
        if let Some(sflow_address) = node.sflow_address {
            socket.send_to(&bytes, sflow_address).unwrap();
            socket.send_to(&bytes, node.peer_address).unwrap();
        }
        // The node may close the connection at the first byte.
        let _ =
            TcpStream::connect(node.peer_address).and_then(|mut stream| stream.write_all(&bytes));
    }
}
