//! The procedures of docs/replicas.md and docs/guide.md, carried out under load.

use std::fs;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{kill_nodes, record_log_outage, restart_nodes, wait_until_ready};
use crate::fleet::{AGENTS, Fleet, Node, REPLICAS, SERVERS_PER_SITE, SITE_COUNT, sleep_ms};
use crate::record::{Disk, Operation};
use crate::workload::start_flood;
use crate::writer::{allocate_source, send_invalid_write, send_write};

/// Where `init` writes, relative to the fleet's directory.
const OUTPUT_DIRECTORY: &str = "init";

fn build_inventory_host(node: &Node) -> Value {
    let api_port: u16 = node.api_url.rsplit(':').next().unwrap().parse().unwrap();
    let mut host = json!({
        "name": node.name,
        "address": node.peer_address.ip(),
        "peer_port": node.peer_address.port(),
        "api_port": api_port,
        "data_directory": node.data_directory,
        "runtime_directory": node.runtime_directory,
    });
    if let Some(address) = node.sflow_address {
        host["sflow_address"] = json!(address);
    }
    host
}

/// Runs `init` on an inventory of the running fleet, with the keys that `fleet up` generated.
fn run_init(fleet: &Fleet, options: &[&str]) {
    let build_site = |site| {
        let list_hosts = |indexes: Range<usize>| -> Vec<_> {
            let nodes = fleet.manifest.nodes[indexes].iter();
            nodes
                .filter(|node| node.site == site)
                .map(build_inventory_host)
                .collect()
        };
        json!({"name": format!("site{site}"), "servers": list_hosts(AGENTS), "replicas": list_hosts(REPLICAS)})
    };
    let sites: Vec<_> = (0..SITE_COUNT).map(build_site).collect();
    let inventory = json!({"policy": {"protected_prefixes": ["198.18.0.0/15"]}, "site": sites});
    fs::write(
        fleet.directory.join("inventory.toml"),
        toml::to_string(&inventory).unwrap(),
    )
    .unwrap();
    let output_directory = fleet.directory.join(OUTPUT_DIRECTORY);
    if fs::create_dir(&output_directory).is_ok() {
        let [source, copy] =
            [&fleet.directory, &output_directory].map(|path| path.join("authority.json"));
        fs::copy(source, copy).unwrap();
    }
    let arguments = [
        &["init", "inventory.toml", "--output", OUTPUT_DIRECTORY],
        options,
    ]
    .concat();
    assert!(
        fleet.run_command(&arguments),
        "{arguments:?} failed; see commands.log"
    );
}

/// Gives `node` the files that `init` wrote, but keeps its network emulation.
fn install_files(fleet: &Fleet, node: &Node) {
    let name = node.name.lock().unwrap();
    let source_directory = fleet
        .directory
        .join(OUTPUT_DIRECTORY)
        .join("hosts")
        .join(&*name);
    let read_config = || -> toml::Table {
        fs::read_to_string(&node.config_file)
            .unwrap()
            .parse()
            .unwrap()
    };
    let emulation = read_config()["node"]["emulation"].clone();
    for entry in fs::read_dir(source_directory).unwrap().flatten() {
        // All hosts' `directory.json` are hard links to one file, which another node may be reading.
        let temporary_file = node.config_file.with_file_name("install.tmp");
        let target_file = node.config_file.with_file_name(entry.file_name());
        fs::copy(entry.path(), &temporary_file).unwrap();
        fs::rename(temporary_file, target_file).unwrap();
    }
    let mut config = read_config();
    let node_table = config["node"].as_table_mut().unwrap();
    node_table.insert("emulation".to_owned(), emulation);
    *node.server_id.lock().unwrap() = node_table["identity"]["server"].as_integer().unwrap();
    fs::write(&node.config_file, config.to_string()).unwrap();
}

fn reinstall_nodes(fleet: &Fleet, nodes: &[usize], disk: Disk, random: &mut SmallRng) {
    restart_nodes(fleet, nodes, Signal::TERM, disk, random.random(), || {
        for &node in nodes {
            install_files(fleet, &fleet.manifest.nodes[node]);
        }
    });
}

/// Replaces the leader by a host with a new name. The agents keep their configuration.
pub(super) fn replace_replica(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    let replaced = &fleet.manifest.nodes[replicas[0]];
    replaced.name.lock().unwrap().push_str("-new");
    run_init(fleet, &[]);
    reinstall_nodes(fleet, &replicas[..1], Disk::Replaced, random);
    for &node in &replicas[1..] {
        reinstall_nodes(fleet, &[node], Disk::Intact, random);
        wait_until_ready(fleet, [node]);
    }
}

/// Takes the three steps of a rotation, each with a new flood. The old token must then be refused.
pub(super) fn rotate_keys(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    let old_token = fleet.manifest.get_token();
    for (step, name) in (1..).zip(["introduce", "activate", "retire"]) {
        start_flood(fleet, step);
        run_init(fleet, &["--rotate-keys", name]);
        if step == 2 {
            fleet
                .manifest
                .load_tokens(&fleet.directory.join(OUTPUT_DIRECTORY));
        }
        // One replica and a third of each site at a time.
        for (index, &replica) in replicas.iter().enumerate() {
            let agents = AGENTS.filter(|agent| agent % SERVERS_PER_SITE == index);
            let nodes: Vec<_> = agents.chain([replica]).collect();
            reinstall_nodes(fleet, &nodes, Disk::Intact, random);
            wait_until_ready(fleet, nodes);
        }
    }
    for agent in AGENTS {
        send_invalid_write(fleet, agent, &old_token, "ttl_s", 401);
    }
}

/// Rotates as docs/enrollment.md says: only the replicas get files. The leader is killed in each step.
pub(super) fn rotate_keys_without_restarts(
    fleet: &Fleet,
    replicas: &[usize],
    random: &mut SmallRng,
) {
    let old_token = fleet.manifest.get_token();
    for name in ["introduce", "activate", "retire"] {
        run_init(fleet, &["--rotate-keys", name]);
        for &replica in replicas {
            install_files(fleet, &fleet.manifest.nodes[replica]);
        }
        sleep_ms(random.random_range(0..2000));
        let leader = replicas.iter().find(|&&node| fleet.is_leader(node));
        let killed = [*leader.unwrap_or(&replicas[0])];
        kill_nodes(fleet, &killed, Disk::Intact, || ());
        fleet.wait_for_recovery(&format!("every agent has taken the step {name}"), || {
            (fleet.get_json(0, "/v1/keys"))
                .is_some_and(|keys| keys["step"] == name && keys["pending_count"] == 0)
        });
        if name == "activate" {
            let output_directory = fleet.directory.join(OUTPUT_DIRECTORY);
            fleet.manifest.load_tokens(&output_directory);
        }
    }
    for agent in AGENTS {
        send_invalid_write(fleet, agent, &old_token, "ttl_s", 401);
    }
}

/// Repeats `flooddrop log` on the host of `replica` until it succeeds, as replicas may be starting.
fn run_log_command(fleet: &Fleet, replica: usize, arguments: &[&str]) {
    let config_file = fleet.manifest.nodes[replica].config_file.to_str().unwrap();
    let arguments = [&["log"], arguments, &["--config", config_file]].concat();
    fleet.wait_for_recovery(&format!("{arguments:?} succeeds"), || {
        fleet.run_command(&arguments)
    });
}

/// Wipes every replica and restores the log. The backup is taken from the leader once its followers
/// are down, so it has every saved write, and no promise is waived.
pub(super) fn restore_log_from_backup(fleet: &Fleet, replicas: &[usize], random: &mut SmallRng) {
    let (leader, seed) = (replicas[0], random.random());
    record_log_outage(fleet, || {
        restart_nodes(
            fleet,
            &replicas[1..],
            Signal::KILL,
            Disk::Replaced,
            seed,
            || {
                run_log_command(fleet, leader, &["backup", "log.backup"]);
                restart_nodes(fleet, &[leader], Signal::KILL, Disk::Replaced, seed, || ());
            },
        );
        run_log_command(fleet, replicas[1], &["restore", "log.backup"]);
    });
}

/// Two replicas are down and miss a write when the other three reboot. The two return, with valid
/// disks of the old epoch, after the operator has recovered the log without them.
pub(super) fn recover_without_two_replicas(
    fleet: &Fleet,
    replicas: &[usize],
    random: &mut SmallRng,
) {
    let ((absent, rebooted), seed) = (replicas.split_at(2), random.random());
    restart_nodes(fleet, absent, Signal::KILL, Disk::Intact, seed, || {
        send_write(fleet, Operation::Allow, allocate_source(), random);
        record_log_outage(fleet, || {
            restart_nodes(fleet, rebooted, Signal::KILL, Disk::Rebooted, seed, || ());
            run_log_command(
                fleet,
                rebooted[0],
                &["recover", "--without-absent-replicas"],
            );
        });
    });
}
