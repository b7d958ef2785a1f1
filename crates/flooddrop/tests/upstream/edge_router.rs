//! The router ahead of the link: GoBGP with the configuration of `deploy/bgp`, and an adapter that
//! enforces its FlowSpec table with nftables. No open-source router does that itself.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use flooddrop_config::BgpPeer;
use flooddrop_testbed::KillOnDrop;
use flooddrop_testbed::kernel::{TestNetwork, spawn_process};
use flooddrop_xdp::testing::Namespace;
use serde_json::Value;
use tempfile::TempDir;

use crate::wait_until;

pub(crate) const LINK_BPS: u64 = 50_000_000;
/// The flood's sources, which are all addresses of the namespace `internet`.
pub(crate) const SOURCE_PREFIX: &str = "100.64.0.0/10";
/// The bit of a numeric operator that joins its term to the one before.
const AND_BIT: u64 = 0x40;

/// When the FlowSpec table changed, and its routes afterwards as nftables rules.
type Change = (Instant, Vec<String>);

pub(crate) struct EdgeRouter {
    /// The monitor of the table, and the daemon.
    _processes: [KillOnDrop; 2],
    changes: Arc<Mutex<Vec<Change>>>,
    /// Holds the clients and the flood's sources.
    pub(crate) internet: Namespace,
    _directory: TempDir,
}

/// Converts the terms of a numeric component, which are `=`, `>=`, `<=` or `>=` with `<=`.
fn convert_terms(terms: &[Value]) -> String {
    let ranges = terms.chunk_by(|_, next| next["op"].as_u64().unwrap() & AND_BIT != 0);
    let convert_range = |terms: &[Value]| match (terms, terms[0]["op"].as_u64().unwrap() & 7) {
        ([term], 1) => term["value"].to_string(),
        ([term], 3) => format!("{}-65535", term["value"]),
        ([term], 5) => format!("0-{}", term["value"]),
        ([first, last], 3) => format!("{}-{}", first["value"], last["value"]),
        _ => panic!("unexpected terms: {terms:?}"),
    };
    format!(
        "{{ {} }}",
        ranges.map(convert_range).collect::<Vec<_>>().join(", ")
    )
}

/// Panics at a component that it cannot convert, because omitting it would widen the route.
fn convert_route(path: &Value) -> String {
    let convert_component = |component: &Value| {
        let value = &component["value"];
        let field = match component["type"].as_u64().unwrap() {
            1 => return format!("ip daddr {} ", value["prefix"].as_str().unwrap()),
            2 => return format!("ip saddr {} ", value["prefix"].as_str().unwrap()),
            3 => "ip protocol",
            5 => "th dport",
            6 => "th sport",
            10 => "ip length",
            _ => panic!("unexpected component: {component}"),
        };
        format!("{field} {} ", convert_terms(value.as_array().unwrap()))
    };
    let conditions: String = path["nlri"]["value"]
        .as_array()
        .unwrap()
        .iter()
        .map(convert_component)
        .collect();
    let mut attributes = path["attrs"].as_array().unwrap().iter();
    let communities = attributes
        .find(|attribute| attribute["type"] == 16)
        .unwrap();
    let bytes_per_s = communities["value"][0]["rate"].as_f64().unwrap();
    format!("{conditions}limit rate over {bytes_per_s:.0} bytes/second drop")
}

/// Applies each change of the best paths that `monitor` prints, until it ends.
fn enforce_routes(
    monitor: impl BufRead,
    edge: &Namespace,
    rule_file: &Path,
    changes: &Mutex<Vec<Change>>,
) {
    let mut routes = BTreeMap::new();
    for line in monitor.lines().map_while(Result::ok) {
        let (time, previous) = (Instant::now(), routes.clone());
        for path in serde_json::from_str::<Vec<Value>>(&line).unwrap() {
            if path["withdrawal"] == true {
                routes.remove(&path["nlri"].to_string());
            } else {
                routes.insert(path["nlri"].to_string(), convert_route(&path));
            }
        }
        if routes != previous {
            let rules: Vec<_> = routes.values().cloned().collect();
            let ruleset = format!(
                "flush ruleset\ntable ip flowspec {{ chain forward {{\ntype filter hook forward priority 0;\n{}\n}}\n}}\n",
                rules.join("\n")
            );
            std::fs::write(rule_file, ruleset).unwrap();
            edge.run_command(&format!("nft -f {}", rule_file.display()))
                .unwrap();
            changes.lock().unwrap().push((time, rules));
        }
    }
}

fn connect_namespaces(
    internet: &Namespace,
    edge: &Namespace,
    site: &Namespace,
) -> std::io::Result<()> {
    edge.connect_to("internet", internet, "edge")?;
    site.connect_to("edge", edge, "site")?;
    internet.run_commands(&format!(
        "ip address add 192.0.2.2/24 dev edge
         ip route add local {SOURCE_PREFIX} dev lo
         ip route add 198.18.0.0/15 via 192.0.2.1"
    ))?;
    // Merged packets would pass the link's queue and the limit as one.
    edge.run_commands(&format!(
        "ip address add 192.0.2.1/24 dev internet
         ip address add 10.0.0.254/24 dev site
         ip route add {SOURCE_PREFIX} via 192.0.2.2
         ip route add 198.18.0.0/15 via 10.0.0.253
         ethtool --features internet gro off
         tc qdisc add dev site root tbf rate {LINK_BPS}bit burst 32k latency 20ms"
    ))?;
    site.run_commands(&format!(
        "ip address add 10.0.0.253/24 dev edge
         ip route add 192.0.2.0/24 via 10.0.0.254
         ip route add {SOURCE_PREFIX} via 10.0.0.254
         ethtool --features edge gro off"
    ))?;
    edge.run_inside(|| std::fs::write("/proc/sys/net/ipv4/ip_forward", "1"))?;
    site.run_inside(|| std::fs::write("/proc/sys/net/ipv4/fib_multipath_hash_policy", "1"))
}

impl EdgeRouter {
    pub(crate) fn build_peer() -> BgpPeer {
        toml::from_str("address = '10.0.0.254'\nasn = 65000\nmd5_key = 'change-this-key'").unwrap()
    }

    /// Puts the router and its link in front of `network`. The sessions cross that link, with no priority.
    pub(crate) fn start(network: &TestNetwork) -> Self {
        let [internet, edge] = [(); 2].map(|()| Namespace::create().unwrap());
        connect_namespaces(&internet, &edge, &network.clients).unwrap();
        let directory = TempDir::new().unwrap();
        let [config_file, log_file, rule_file] =
            ["config", "log", "rules"].map(|name| directory.path().join(name));
        let sixth_neighbor =
            "{ config = { neighbor-address = \"198.18.1.6\", peer-group = \"flooddrop\" } },";
        let configuration = include_str!("../../../../deploy/bgp/gobgpd.toml")
            .replace("address = \"10.0.0.", "address = \"198.18.1.")
            .replace("10.0.0.0/24", "198.18.1.0/24")
            .replace("neighbors = [", &format!("neighbors = [{sixth_neighbor}"));
        std::fs::write(&config_file, configuration).unwrap();
        let command = [
            "gobgpd",
            "-t",
            "toml",
            "--api-hosts",
            "127.0.0.1:50051",
            "--pprof-disable",
            "-f",
            config_file.to_str().unwrap(),
        ];
        let daemon = spawn_process(&edge, &command, &log_file).unwrap();
        wait_until("GoBGP has its neighbors", || {
            edge.run_command("gobgp neighbor")
                .is_ok_and(|text| text.contains("198.18.1.5"))
        });
        let mut monitor = Command::new("setpriv")
            .args([
                "--pdeathsig",
                "KILL",
                "nsenter",
                &format!("--net={}", edge.get_path()),
            ])
            .args("gobgp monitor global rib --current -a ipv4-flowspec -j".split(' '))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let (output, changes) = (
            BufReader::new(monitor.stdout.take().unwrap()),
            Arc::default(),
        );
        let recorded_changes = Arc::clone(&changes);
        std::thread::spawn(move || enforce_routes(output, &edge, &rule_file, &recorded_changes));
        Self {
            _processes: [KillOnDrop(monitor), daemon],
            changes,
            internet,
            _directory: directory,
        }
    }

    pub(crate) fn list_changes(&self) -> Vec<Change> {
        self.changes.lock().unwrap().clone()
    }
}
