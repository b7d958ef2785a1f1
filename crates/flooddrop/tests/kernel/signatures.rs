//! An operator finds the signature of a flood that headers do not separate, and stops it with one rule.

use std::collections::HashMap;
use std::fmt::Write;
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use flooddrop_testbed::kernel::{KernelFleet, SERVICE_ADDRESS};
use serde_json::Value;

use crate::services::Programs;
use crate::{MAX_TIME_TO_DROP, format_client_command, start_fleet, wait_until};

const FLOOD_PPS: u32 = 2 * KernelFleet::THRESHOLD_PPS;
const GAME_PORT: u16 = 27_015;
const SIGNATURE: [u8; 8] = *b"\xde\xadFLOOD!";
/// Ends the game's threads even if the test panics.
const MAX_GAME_DURATION: Duration = Duration::from_secs(40);

fn run_client(fleet: &KernelFleet, arguments: &str) -> Value {
    let command_line = format!("{} --json {arguments}", format_client_command(fleet));
    serde_json::from_str(&fleet.network.servers[0].run_command(&command_line).unwrap()).unwrap()
}

/// Returns the number after `label` in the report of dnsperf.
fn read_count(report: &str, label: &str) -> u64 {
    let mut words = report.split_once(label).unwrap().1.split_whitespace();
    words.next().unwrap().parse().unwrap()
}

#[test]
#[ignore = "needs root"]
fn one_rule_stops_a_flood_of_random_subdomains_and_other_queries_are_answered() {
    let fleet = start_fleet(1);
    let clients = &fleet.network.clients;
    let _services = Programs::start_services(&fleet.network.servers[0]);
    let (mut flood, mut names) = (Programs::new(), [String::new(), String::new()]);
    for _ in 0..100_000 {
        // Both kinds of query have the same source and length.
        for (text, zone) in names.iter_mut().zip(["BaNk", "tank"]) {
            let label: u64 = rand::random();
            writeln!(text, "{label:016x}.{zone}.example.test A").unwrap();
        }
    }
    let format_script = |options: &str| format!("dnsperf -s {SERVICE_ADDRESS} -d names {options}");
    flood.write_file("names", &names[0]);
    let options = format!("-c 20 -q 60000 -t 1 -Q {FLOOD_PPS} -l 60 >/dev/null");
    flood.start_script(clients, &format_script(&options));
    let mut name = Value::Null;
    wait_until("top shows a name", || {
        name = run_client(&fleet, "top dst_port=53 --by dns_name")["rows"][0]["key"]["dns_name"]
            .take();
        name.is_string()
    });
    assert_eq!(name, "bank.example.test");
    let terms = format!(
        "dst_addr={SERVICE_ADDRESS} dns_name={}",
        name.as_str().unwrap()
    );
    let estimate = run_client(&fleet, &format!("rule add {terms} --dry-run"));
    assert!(estimate["matched_pps"].as_u64() > Some(1000), "{estimate}");
    run_client(&fleet, &format!("rule add {terms}"));
    wait_until("the whole flood is dropped", || {
        let total = run_client(&fleet, "top dns_name=bank.example.test")["total"].take();
        total["pps"].as_u64() > Some(1000) && total["pps"] == total["dropped_pps"]
    });

    let mut resolver = Programs::new();
    resolver.write_file("names", &names[1]);
    assert!(resolver.run_script(clients, &format_script("-c 20 -Q 1000 -l 4")));
    let report = resolver.read_output();
    let [sent_count, answered_count] =
        ["Queries sent:", "Queries completed:"].map(|label| read_count(&report, label));
    println!("{answered_count} of {sent_count} other queries were answered");
    assert!(
        sent_count >= 1000 && answered_count * 1000 >= sent_count * 999,
        "{report}"
    );
}

/// Returns a datagram of the game: random bytes, with `tag` at offset 8.
fn build_datagram(tag: [u8; 8]) -> [u8; 32] {
    let mut datagram: [u8; 32] = rand::random();
    datagram[8..16].copy_from_slice(&tag);
    datagram
}

/// Returns a socket at one of the clients' addresses that need no mark.
fn bind_random_source() -> UdpSocket {
    UdpSocket::bind((
        Ipv4Addr::from_bits(32 << 24 | rand::random::<u32>() >> 8),
        0,
    ))
    .unwrap()
}

/// Returns whether the server answers the first datagram from a new address.
fn join_game() -> bool {
    let socket = bind_random_source();
    socket
        .set_read_timeout(Some(Duration::from_secs(2)))
        .unwrap();
    let datagram = build_datagram(rand::random());
    socket
        .send_to(&datagram, (SERVICE_ADDRESS, GAME_PORT))
        .unwrap();
    socket.recv(&mut [0; 32]).is_ok()
}

/// Returns the most frequent bytes at offset 8 of a capture, in hexadecimal.
fn find_signature(fleet: &KernelFleet) -> String {
    let mut capture = Programs::new();
    let script = format!(
        "{} capture dst_port={GAME_PORT} --count 200 --output - 2>log | tshark -r - -T fields -e udp.payload 2>log",
        format_client_command(fleet)
    );
    assert!(capture.run_script(&fleet.network.servers[0], &script));
    let (payloads, mut counts) = (capture.read_output(), HashMap::<_, usize>::new());
    for payload in payloads.lines() {
        *counts.entry(&payload[16..32]).or_default() += 1;
    }
    let most_frequent = counts.into_iter().max_by_key(|(_, count)| *count);
    most_frequent.unwrap().0.to_owned()
}

#[test]
#[ignore = "needs root"]
fn one_rule_stops_a_game_flood_with_a_signature_and_new_players_join() {
    let fleet = start_fleet(1);
    let (clients, server) = (&fleet.network.clients, &fleet.network.servers[0]);
    let (is_done, leaked_count, start_time) =
        (AtomicBool::new(false), AtomicU64::new(0), Instant::now());
    let is_running = || !is_done.load(Relaxed) && start_time.elapsed() < MAX_GAME_DURATION;
    let socket = server.run_inside(|| UdpSocket::bind((SERVICE_ADDRESS, GAME_PORT)).unwrap());
    socket
        .set_read_timeout(Some(Duration::from_millis(100)))
        .unwrap();
    let serve_players = || {
        let mut datagram = [0; 32];
        while is_running() {
            match socket.recv_from(&mut datagram) {
                Ok(_) if datagram[8..16] == SIGNATURE => drop(leaked_count.fetch_add(1, Relaxed)),
                Ok((_, player)) => drop(socket.send_to(&datagram, player)),
                Err(_) => {}
            }
        }
    };
    let send_flood = || {
        for index in (0..).take_while(|_| is_running()) {
            let due_time = start_time + Duration::from_secs(1) * index / FLOOD_PPS;
            thread::sleep(due_time.saturating_duration_since(Instant::now()));
            let socket = bind_random_source();
            drop(socket.send_to(&build_datagram(SIGNATURE), (SERVICE_ADDRESS, GAME_PORT)));
        }
    };
    thread::scope(|scope| {
        scope.spawn(serve_players);
        scope.spawn(|| clients.run_inside(send_flood));
        // Any automatic rule is in force before the operator's.
        thread::sleep(MAX_TIME_TO_DROP);
        let terms = format!("dst_port={GAME_PORT} payload=8:{}", find_signature(&fleet));
        run_client(
            &fleet,
            &format!("rule add dst_addr={SERVICE_ADDRESS} {terms}"),
        );
        wait_until("the whole flood is dropped", || {
            let total = run_client(&fleet, &format!("top {terms}"))["total"].take();
            total["pps"].as_u64() > Some(1000) && total["pps"] == total["dropped_pps"]
        });
        leaked_count.store(0, Relaxed);
        let joined_count = clients.run_inside(|| {
            let attempts = (0..100).inspect(|_| thread::sleep(Duration::from_millis(20)));
            attempts.take_while(|_| join_game()).count()
        });
        is_done.store(true, Relaxed);
        let rules = crate::list_derived_rules(&fleet);
        assert_eq!(
            (joined_count, leaked_count.load(Relaxed)),
            (100, 0),
            "{rules:?}"
        );
        println!("100 players joined, with the automatic rules {rules:?}");
    });
}
