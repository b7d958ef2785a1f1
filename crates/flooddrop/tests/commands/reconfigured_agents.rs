//! Commands through an agent that has restarted without the log, or whose files have changed.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use serde_json::json;

use crate::exporters::{build_ipfix_sample, connect_ipfix_exporter, run_during_flood};
use crate::{Fleet, build_command, wait_until};

const CONFIG_FILE: &str = "hosts/site0-server0/agent.toml";

fn load_config(fleet: &Fleet) -> flooddrop_config::AgentConfig {
    flooddrop_config::AgentConfig::load(&fleet.0.directory.path().join(CONFIG_FILE)).unwrap()
}

fn stop_fleet(fleet: &mut Fleet) {
    let manifest = fleet.read_manifest();
    fleet.0.launcher.0.kill().unwrap();
    fleet.0.launcher.0.wait().unwrap();
    for node in manifest["nodes"].as_array().unwrap() {
        let executable = PathBuf::from(format!("/proc/{}/exe", node["pid"]));
        wait_until("the node has exited", || !executable.exists());
    }
    // An exiting process loses its executable before it closes its sockets.
    let node = load_config(fleet).node;
    wait_until("the agent's ports are free", || {
        UdpSocket::bind(node.peer_address).is_ok()
            && [node.peer_address, node.api_address]
                .iter()
                .all(|address| TcpListener::bind(address).is_ok())
    });
}

/// Starts only the first agent, and returns the file of its standard error.
fn start_agent(fleet: &mut Fleet, variable: (&str, &str)) -> PathBuf {
    let directory = fleet.0.directory.path();
    let log_file = directory.join("restarted-agent.log");
    fleet.0.launcher.0 = build_command(directory, &format!("agent --config {CONFIG_FILE}"))
        .envs([variable])
        .stderr(fs::File::create(&log_file).unwrap())
        .spawn()
        .unwrap();
    wait_until("the agent answers", || {
        fleet
            .run_command("override list --server site0-server0")
            .status
            .success()
    });
    log_file
}

#[test]
fn an_export_fails_after_a_restart_or_a_reboot_without_the_log() {
    for is_reboot in [true, false] {
        let mut fleet = Fleet::start();
        fleet.get_text("rule add 192.0.2.1 --server site0-server0");
        stop_fleet(&mut fleet);
        if is_reboot {
            fs::remove_dir_all(load_config(&fleet).node.runtime_directory).unwrap();
        }
        start_agent(&mut fleet, ("RUST_LOG", "info"));
        fleet.assert_error("rule export --server site0-server0", "has not caught up");
    }
}

#[test]
fn a_trace_log_omits_the_url_of_the_webhook() {
    let mut fleet = Fleet::start();
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    receiver.set_nonblocking(true).unwrap();
    stop_fleet(&mut fleet);
    let url = format!("http://{}/secret-path", receiver.local_addr().unwrap());
    let config = fs::read_to_string(fleet.0.directory.path().join(CONFIG_FILE)).unwrap();
    let settings = format!("[agent]\nwebhook_url = {url:?}\n");
    fleet.write_file(CONFIG_FILE, &config.replace("[agent]\n", &settings));
    let log_file = start_agent(&mut fleet, ("RUST_LOG", "trace"));
    run_during_flood(&fleet, 1, |_| {
        // The retry shows that the first attempt has ended.
        for _ in 0..2 {
            wait_until("the agent connects", || receiver.accept().is_ok());
        }
    });
    let read_log = || String::from_utf8_lossy(&fs::read(&log_file).unwrap()).into_owned();
    wait_until("the log has the request", || read_log().contains("ureq"));
    assert!(!read_log().contains("secret-path"));
}

#[test]
fn an_update_keeps_a_site_whose_name_is_the_number_of_another() {
    let fleet = Fleet::start();
    // The replica's file is a link to this one.
    let directory_file = load_config(&fleet).directory_file;
    let mut directory = flooddrop_config::FleetDirectory::load(&directory_file).unwrap();
    directory.version += 1;
    for (site, name) in directory.sites.iter_mut().zip(["1", "2"]) {
        site.name = name.to_owned();
    }
    fs::write(directory_file, json!(directory).to_string()).unwrap();
    wait_until("the log has the new names", || {
        let output = fleet.run_command("status --site 2 --server site0-server0");
        output.status.success()
    });
    for arguments in [
        "add 192.0.2.1 --site 2 --mode observe",
        "update g1 --mode enforce",
    ] {
        fleet.get_text(&format!("rule {arguments} --server site0-server0"));
        assert_eq!(
            fleet.get_json("rule show g1 --server site0-server0")["sites"],
            json!([1])
        );
    }
}

#[test]
fn a_repeated_import_of_several_parts_needs_no_room_for_the_saved_ones() {
    let fleet = Fleet::start();
    fleet.get_text("policy set rule_limit=6000");
    // Each rule takes 8 kB of a request, so the list needs two.
    let sites = json!(vec!["site0"; 1000]).to_string();
    let rules: Vec<_> = (1..=4100)
        .map(|index| format!(r#"{{"match":{{"src_addr":"2001:db8::{index:x}"}},"sites":{sites}}}"#))
        .collect();
    fleet.write_file("rules.json", &format!("[{}]", rules.join(",")));
    let import = "rule import rules.json --idempotency-key once";
    fleet.get_text(import);
    let output = fleet.run_command(import);
    assert!(crate::expect_success(output.clone()).contains("Imported 4100"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("Saving 2 parts"));
    assert_eq!(
        fleet.get_text("rule export --format list").lines().count(),
        4100
    );
}

/// The library of the promise check records the synced length of each file as that of `.INODE`.
#[test]
fn an_attack_is_synced_in_the_table_and_in_the_history() {
    let mut fleet = Fleet::start();
    stop_fleet(&mut fleet);
    fleet.write_file("faults.c", include_str!("../promises/host_faults.c"));
    let mut compiler = std::process::Command::new("cc");
    compiler.args("-shared -fPIC -o faults.so faults.c -ldl".split(' '));
    crate::expect_success(
        compiler
            .current_dir(fleet.0.directory.path())
            .output()
            .unwrap(),
    );
    let directory = load_config(&fleet)
        .node
        .data_directory
        .canonicalize()
        .unwrap();
    let control = format!("{}{}", "\0".repeat(16), directory.display());
    fleet.write_file(&format!("{CONFIG_FILE}.control"), &control);
    start_agent(&mut fleet, ("LD_PRELOAD", "./faults.so"));
    let is_synced = |path: PathBuf| {
        path.metadata().is_ok_and(|metadata| {
            let length_file = format!("{}.synced/.{}", directory.display(), metadata.ino());
            // A table with an attack is longer than this.
            fs::metadata(length_file).is_ok_and(|synced| synced.len() == metadata.len().max(100))
        })
    };
    run_during_flood(&fleet, 1, |_| {
        wait_until("the table is synced", || {
            is_synced(directory.join("attacks"))
        });
        wait_until("the history is synced", || {
            let entries = fs::read_dir(directory.join("history/attack"))
                .into_iter()
                .flatten();
            entries.flatten().any(|entry| is_synced(entry.path()))
        });
    });
}

#[test]
fn a_restarted_agent_reads_ipfix_without_a_new_template() {
    let mut fleet = Fleet::start();
    let (socket, [template, sample]) = (connect_ipfix_exporter(&fleet), build_ipfix_sample());
    socket.send(&template).unwrap();
    let template_file = load_config(&fleet)
        .node
        .data_directory
        .join("ipfix-templates");
    wait_until("the template is stored", || template_file.exists());
    stop_fleet(&mut fleet);
    start_agent(&mut fleet, ("NO_COLOR", "1"));
    socket.send(&sample).unwrap();
    wait_until("the exporter is a sample source", || {
        let output = fleet.run_command("status --server site0-server0");
        String::from_utf8_lossy(&output.stdout).contains("127.0.0.1 (ipfix)")
    });
}
