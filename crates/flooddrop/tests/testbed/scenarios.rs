//! Scenarios on real processes.

use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use crate::{assert_exit_code, create_command};

pub(crate) const BASE_SCENARIO: &str = include_str!("base.toml");

const SYN_FLOOD: &str = r#"
[[flow]]
name = "syn-flood"
kind = "flood"
pps = 10_000_000
sites = [0]
start_s = 12
fields = { dst_addr = "198.18.0.1", protocol = "tcp", dst_port = 443, tcp_flags = "S", length = 40 }
"#;

/// Runs `text` in `directory`, with the events in `events/`, and returns the report.
fn run_scenario(directory: &Path, text: &str, expected_exit_code: i32) -> Value {
    fs::write(directory.join("scenario.toml"), text).unwrap();
    let arguments = [
        "run",
        "scenario.toml",
        "--report",
        "report.json",
        "--record",
        "events",
    ];
    assert_exit_code(
        &create_command()
            .current_dir(directory)
            .args(arguments)
            .output()
            .unwrap(),
        expected_exit_code,
    );
    read_report(directory)
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

fn read_events(directory: &Path, name: &str) -> Vec<Value> {
    let text = fs::read_to_string(directory.join(format!("events/{name}.jsonl"))).unwrap();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

fn format_fault(at_s: u32, action: &str, keys: &[&str]) -> String {
    format!(
        "[[fault]]\nat_s = {at_s}\naction = \"{action}\"\n{}\n",
        keys.join("\n")
    )
}

#[test]
fn flood_is_stopped_when_a_role_holder_is_paused() {
    let directory = tempfile::tempdir().unwrap();
    let pause = format_fault(12, "pause", &["site = 0", "duty_holders = 1"]);
    let report = run_scenario(
        directory.path(),
        &[BASE_SCENARIO, SYN_FLOOD, &pause].concat(),
        0,
    );
    let description = report["faults"][0]["description"].as_str().unwrap();
    assert!(
        description.starts_with("pause site0-server"),
        "{description}"
    );
}

/// Runs `flows` with a third of the attacked site killed as the flood starts.
fn assert_flood_is_stopped(directory: &Path, flows: &str, minimum_dropped_fraction: f64) {
    let crash = format_fault(12, "kill", &["site = 0", "servers = 0"]);
    let report = run_scenario(directory, &[BASE_SCENARIO, flows, &crash].concat(), 0);
    let flood = &report["floods"][0];
    assert!(
        flood["sites"][0]["time_to_drop_ms"].as_u64().unwrap() <= 3000,
        "{flood}"
    );
    assert!(
        flood["sites"][0]["crashed_fraction"].as_f64().unwrap() > 0.33,
        "{flood}"
    );
    assert!(
        (75..=5000).contains(&flood["fleet_time_to_drop_ms"].as_u64().unwrap()),
        "{flood}"
    );
    assert!(
        flood["dropped_fraction"].as_f64().unwrap() >= minimum_dropped_fraction,
        "{flood}"
    );
    assert!(report["collateral"]["victim"].as_f64().unwrap() <= 0.01);
}

#[test]
fn a_syn_flood_is_dropped_everywhere_with_a_third_of_its_site_killed() {
    let directory = tempfile::tempdir().unwrap();
    assert_flood_is_stopped(directory.path(), SYN_FLOOD, 0.99);
    let is_global_rule = |event: &Value| {
        event["type"] == "create"
            && event["rule"]["origin"] == "automatic"
            && event["rule"]["scope"] == "global"
    };
    assert!(
        read_events(directory.path(), "site2-server1")
            .iter()
            .any(is_global_rule)
    );
    assert!(
        !read_events(directory.path(), "site0-server0")
            .iter()
            .any(is_global_rule)
    );
}

#[test]
#[ignore = "needs FLOODDROP_CAPTURES"]
fn a_real_flood_is_dropped_at_an_address_that_receives_the_benign_captures() {
    let captures = std::env::var("FLOODDROP_CAPTURES").unwrap();
    let legitimate = "kind = \"legitimate\"\npps_per_server = 100_000";
    let mut flows = String::new();
    for (file, keys) in [
        (
            "floods/pkt.TCP.synflood.spoofed.pcap",
            "kind = \"flood\"\npps = 10_000_000\nsites = [0]\nstart_s = 12",
        ),
        ("benign/dns-server-nsd.pcapng", legitimate),
        ("benign/mixed-small-flows.pcap", legitimate),
        ("benign/quic-google.pcap", legitimate),
        ("benign/video-streaming.pcap", legitimate),
    ] {
        writeln!(flows, "[[flow]]\nname = \"{file}\"\npcap = \"{captures}/{file}\"\n{keys}\nfields.dst_addr = \"198.18.0.1\"").unwrap();
    }
    assert_flood_is_stopped(tempfile::tempdir().unwrap().path(), &flows, 0.95);
}

#[test]
fn the_promises_hold_through_every_kind_of_fault_under_churn() {
    let churn = "[churn]\noperations_per_site_per_minute = 600\nttl_s = 4\npreloaded_rules = 500\n";
    let faults = [
        format_fault(2, "wipe_disk", &["replicas = \"leader\"", "duration_s = 1"]),
        format_fault(
            3,
            "wipe_disk",
            &["site = 1", "servers = 0", "duration_s = 1"],
        ),
        format_fault(
            8,
            "restore_old_disk",
            &[
                "site = 1",
                "servers = 1",
                "backup_at_s = 1",
                "duration_s = 1",
            ],
        ),
        format_fault(9, "pause", &["site = 2", "servers = 2", "duration_s = 4"]),
        format_fault(10, "kill", &["site = 2", "servers = 2", "duration_s = 1"]),
        format_fault(11, "partition", &["site = 0", "duration_s = 4"]),
    ];
    let directory = tempfile::tempdir().unwrap();
    let report = run_scenario(
        directory.path(),
        &[BASE_SCENARIO, SYN_FLOOD, churn, &faults.concat()].concat(),
        0,
    );
    assert_eq!(report["faults"].as_array().unwrap().len(), faults.len());
    assert!(
        report["churn"]["saved_count"].as_u64().unwrap() > 200,
        "{}",
        report["churn"]
    );
    assert!(report["max_live_rule_count"].as_u64().unwrap() > 500);
    for name in ["site1-server0", "site1-server1", "site2-server2"] {
        let process_count = read_events(directory.path(), name)
            .iter()
            .filter(|event| event["sequence"] == 1)
            .count();
        assert_eq!(process_count, 2, "{name}");
    }
    // The partition keeps the flood's rule from the other sites until it heals.
    let events = read_events(directory.path(), "site1-server2");
    let rule_event = events
        .iter()
        .find(|event| event["rule"]["origin"] == "automatic")
        .unwrap();
    assert!(
        rule_event["time_unix_ms"].as_u64().unwrap()
            >= report["start_unix_ms"].as_u64().unwrap() + 15_000
    );
}

#[test]
fn a_flood_that_is_never_dropped_gives_exit_code_1() {
    let flood = SYN_FLOOD
        .replace("198.18.0.1", "203.0.113.1")
        .replace("start_s = 12", "start_s = 0");
    let text = BASE_SCENARIO.replace("duration_s = 18", "duration_s = 1") + &flood;
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let report = run_scenario(tempfile::tempdir().unwrap().path(), &windows_text, 1);
    assert_eq!(
        report["floods"][0]["sites"][0].get("time_to_drop_ms"),
        Some(&Value::Null)
    );
    assert_eq!(report["violations"][0]["promise"], "P4");
}

fn spawn_command(directory: &Path, command_line: &str) -> Child {
    create_command()
        .current_dir(directory)
        .args(command_line.split(' '))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Returns the first of `count` free ports. Neither launchers nor outgoing connections take ports
/// below 10,240.
fn find_free_ports(count: u16) -> u16 {
    let is_free = |port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut candidates = std::iter::repeat_with(|| rand::random_range(2000..10_000));
    candidates
        .find(|&first| (first..first + count).all(is_free))
        .unwrap()
}

#[test]
fn two_launchers_run_one_scenario_from_a_common_start_time() {
    let directory = tempfile::tempdir().unwrap();
    let churn = "[churn]\noperations_per_site_per_minute = 1200\n";
    fs::write(
        directory.path().join("scenario.toml"),
        BASE_SCENARIO.replace("duration_s = 18", "duration_s = 2") + churn,
    )
    .unwrap();
    let spawn = |command_line: String| spawn_command(directory.path(), &command_line);
    let assert_success = |child: Child| assert_exit_code(&child.wait_with_output().unwrap(), 0);
    let first_port = find_free_ports(24);
    assert_success(spawn(format!(
        "fleet prepare scenario.toml --directory run --host 127.0.0.2 --host 127.0.0.3 --first-port {first_port}"
    )));
    let date = Command::new("date")
        .args(["-u", "-d", "12 seconds", "+%FT%TZ"])
        .output()
        .unwrap();
    let start_time = assert_exit_code(&date, 0).trim().to_owned();
    let launchers = [2, 3].map(|host| {
        spawn(format!(
            "fleet join --directory run --host 127.0.0.{host} --start-at {start_time}"
        ))
    });
    for launcher in launchers {
        assert_success(launcher);
    }
    assert_success(spawn(
        "fleet score --directory run --report report.json".to_owned(),
    ));
    assert!(
        read_report(directory.path())["churn"]["saved_count"]
            .as_u64()
            .unwrap()
            > 60
    );
}

#[test]
fn hosts_start_once_all_are_ready_and_most_agents_record_digests() {
    let directory = tempfile::tempdir().unwrap();
    let tables = "[churn]\noperations_per_site_per_minute = 3000\npreloaded_rules = 2000\n\
        [[fault]]\nat_s = 1\naction = \"partition\"\nsites = \"1-2\"\nduration_s = 0.5\n";
    let scenario = BASE_SCENARIO.replace("duration_s = 18", "duration_s = 3") + tables;
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    let spawn = |command_line: &str| spawn_command(directory.path(), command_line);
    let wait_for_success = |child: Child| assert_exit_code(&child.wait_with_output().unwrap(), 0);
    wait_for_success(spawn(&format!(
        "fleet prepare scenario.toml --directory run --servers-per-site 5 --pack-sites --first-port {} \
         --host 127.0.0.2 --host 127.0.0.3 --replica-host 127.0.0.4",
        find_free_ports(37)
    )));
    let join = |host| spawn(&format!("fleet join --directory run --host 127.0.0.{host}"));
    let launchers = [4, 2].map(join);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let late_unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    for launcher in launchers.into_iter().chain([join(3)]) {
        wait_for_success(launcher);
    }
    let text = wait_for_success(spawn("fleet score --directory run --report report.json"));
    assert!(text.contains("Peak stolen"), "{text}");

    let report = read_report(directory.path());
    let get_number = |pointer: &str| report.pointer(pointer).unwrap().as_f64().unwrap();
    assert!(get_number("/start_unix_ms") > late_unix_ms as f64);
    let agent_counts = [0, 1, 2].map(|index| &report["hosts"][index]["agent_count"]);
    assert_eq!(agent_counts, [8, 7, 0]);
    assert!(get_number("/hosts/1/clock_error_ms") < 1000.0);
    assert!(get_number("/churn/saved_count") > 100.0);
    assert!(get_number("/max_live_rule_count") > 2000.0);
    let private_mb = get_number("/agent_private_memory_mb/normal");
    assert!(1.0 < private_mb && private_mb < get_number("/agent_memory_mb/normal"));
    // Every second agent is a witness.
    let [reduced_bytes, full_bytes] = [1, 2].map(|server| {
        let name = format!("run/records/site0-server{server}.0.records");
        fs::metadata(directory.path().join(name)).unwrap().len()
    });
    assert!(reduced_bytes < full_bytes / 2, "{reduced_bytes} B");
}

#[test]
fn the_demo_passes_in_an_empty_directory() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_command()
        .current_dir(&directory)
        .args(["demo", "--html", "report.html"])
        .output()
        .unwrap();
    let text = assert_exit_code(&output, 0);
    for expected in [
        "Dashboard: http://127.0.0.1:",
        "site 0 detects it",
        "site 1 receives rule",
        "PASS",
    ] {
        assert!(text.contains(expected), "{text}");
    }
    assert!(
        fs::read_to_string(directory.path().join("report.html"))
            .unwrap()
            .contains("<svg")
    );
}
