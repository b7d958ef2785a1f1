//! The operator's commands against a running local fleet, and `analyze`.

mod blackholes;
mod conditions;
mod exporters;
mod files;
mod imports;
mod inspection;
mod mistakes;
mod overload;
mod reconfigured_agents;
mod sets;
mod teamwork;
mod upstream;

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use flooddrop_testbed::LocalFleet;
use serde_json::{Value, json};

/// `FLOODDROP_TEST_BINARY` selects an older build, to see that a regression test fails with it.
fn get_binary() -> String {
    std::env::var("FLOODDROP_TEST_BINARY")
        .unwrap_or_else(|_| env!("CARGO_BIN_EXE_flooddrop").into())
}

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(get_binary());
    command.current_dir(directory).args(arguments.split(' '));
    command
}

#[track_caller]
fn expect_success(output: Output) -> String {
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn wait_until(description: &str, is_satisfied: impl FnMut() -> bool) {
    flooddrop_testbed::wait_until(description, is_satisfied).unwrap();
}

struct Fleet(LocalFleet);

impl Fleet {
    fn start() -> Self {
        let options = "--sites 2 --servers-per-site 1 --log-replicas 1";
        Self(LocalFleet::start(get_binary(), options).unwrap())
    }

    fn run_command(&self, arguments: &str) -> Output {
        build_command(self.0.directory.path(), arguments)
            .args(["--fleet", "."])
            .output()
            .unwrap()
    }

    #[track_caller]
    fn get_text(&self, arguments: &str) -> String {
        expect_success(self.run_command(arguments))
    }

    #[track_caller]
    fn get_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.get_text(&format!("--json {arguments}"))).unwrap()
    }

    #[track_caller]
    fn assert_output(&self, arguments: &str, expected: &str) {
        let text = self.get_text(arguments);
        assert!(text.contains(expected), "{arguments}: {text}");
    }

    #[track_caller]
    fn assert_error(&self, arguments: &str, expected: &str) {
        let output = self.run_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{message}"
        );
    }

    fn send_sflow(&self, server_index: usize, datagram: &[u8]) {
        let address = self.0.list_sflow_addresses()[server_index];
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.send_to(datagram, address).unwrap();
    }

    fn read_manifest(&self) -> Value {
        flooddrop_config::read_json_file(&self.0.directory.path().join("fleet.json")).unwrap()
    }

    fn write_file(&self, name: &str, content: &str) {
        fs::write(self.0.directory.path().join(name), content).unwrap();
    }
}

#[test]
fn a_rule_is_explained_overridden_allowlisted_and_withdrawn() {
    let fleet = Fleet::start();
    let get_reason =
        || fleet.get_json("explain 192.0.2.7 dst_addr=198.18.0.1 protocol=udp")["reason"].take();
    let add = "rule add dst_addr=198.18.0.1 protocol=UDP --ttl 10m --reason incident --idempotency-key once";
    let saved = fleet.get_json(add);
    assert_eq!(fleet.get_json(add), saved);
    let id = saved["id"].as_str().unwrap();
    assert_eq!(get_reason(), "drop_rule");
    let get_candidates =
        |terms: &str| fleet.get_json(&format!("explain {terms}"))["candidate_rules"].take();
    assert_eq!(get_candidates("dst_addr=198.18.0.1")[0]["id"], id);
    assert_eq!(
        get_candidates("dst_addr=198.18.0.1 protocol=tcp"),
        json!([])
    );
    let details = fleet.get_text(&format!("rule show {id}"));
    assert!(
        details.contains("incident") && details.contains("-server0 at site"),
        "{details}"
    );

    for (arguments, expected) in [
        (&*format!("override set {id}"), "observed"),
        (&format!("override clear {id}"), "drop_rule"),
        ("allow add 192.0.2.0/24", "allowlisted"),
        ("allow remove 192.0.2.0/24", "drop_rule"),
        ("policy set mode=observe --prefix 198.18.0.0/24", "observed"),
        ("policy set mode= --prefix 198.18.0.0/24", "drop_rule"),
        ("policy set mode=observe", "observed"),
        ("policy set mode=enforce --site site0", "drop_rule"),
        ("policy set mode=enforce --prefix 198.18.0.1", "drop_rule"),
        ("policy set rule_ttl_s=90", "drop_rule"),
        ("policy set mode=observe", "observed"),
        ("policy set mode=", "drop_rule"),
        (&format!("rule update {id} --pps 2k"), "rate_limited"),
    ] {
        fleet.get_text(arguments);
        assert_eq!(get_reason(), expected, "{arguments}");
    }
    let updated = fleet.get_json(&format!("rule show {id}"));
    assert!(
        updated["pps"] == 2000 && updated["expires_at_unix_ms"].is_u64(),
        "{updated}"
    );

    fleet.get_text("allow add 192.0.2.1-192.0.2.6");
    assert_eq!(get_reason(), "rate_limited");
    fleet.get_text("allow add 192.0.2.7-192.0.2.9");
    assert_eq!(get_reason(), "allowlisted");
    fleet.get_text("allow remove 192.0.2.7-192.0.2.9");

    fleet.assert_error(&format!("allow remove {id}"), "not an allowlist entry");
    fleet.assert_error(&format!("rule withdraw g999 {id}"), "cannot withdraw g999");
    assert_eq!(get_reason(), "no_rule");
    wait_until("the history has the withdrawal", || {
        fleet
            .get_text(&format!("history --rule {id}"))
            .contains("withdraw")
    });
    fleet.assert_error(
        &format!("rule show {id}"),
        "dst_addr=198.18.0.1 protocol=udp",
    );
    for (arguments, expected) in [("rule show g999", 1), ("rule add port=3", 2)] {
        assert_eq!(fleet.run_command(arguments).status.code(), Some(expected));
    }
    assert_eq!(fleet.get_json("status")["fleet"]["server_count"], 2);
}

#[test]
fn an_import_is_all_or_nothing_and_an_export_reads_back() {
    let fleet = Fleet::start();
    fleet.write_file("bad.txt", "192.0.2.1\n192.0.2.300\n");
    fleet.assert_error("rule import bad.txt", "bad.txt: line 2");
    assert_eq!(fleet.get_json("rule list")["rules"], json!([]));

    fleet.write_file(
        "list.txt",
        "\u{feff}192.0.2.1 # scanner\r\n\r\n2001:DB8::/48\r\n",
    );
    assert_eq!(fleet.get_json("rule import list.txt")["rule_count"], 2);
    assert_eq!(
        fleet.get_text("rule export --format list"),
        "192.0.2.1\n2001:db8::/48\n"
    );
    fleet.get_text("rule export rules.json");
    fleet.assert_error(
        "allow import rules.json",
        "rules[0] has the action \"drop\"",
    );
    assert_eq!(
        fleet.get_json("rule import rules.json --skip-existing")["rule_count"],
        0
    );
    assert_eq!(fleet.get_json("rule import rules.json")["rule_count"], 2);

    fleet.get_text("policy set rule_limit=5 threshold_pps=2.5M suppress_s=1h");
    fleet.write_file("empty.toml", "");
    fleet.assert_error("policy set --file empty.toml", "protected_prefixes");
    fleet.assert_error("policy set protected_prefixes=", "no protected prefix");
    let policy = fleet.get_json("policy show");
    assert!(
        policy["threshold_pps"] == 2_500_000 && policy["suppress_s"] == 3600,
        "{policy}"
    );
    assert_ne!(policy["protected_prefixes"], json!([]));
    fleet.assert_error("rule import list.txt", "rule_limit");
    assert_eq!(fleet.get_text("rule list").lines().count(), 1 + 4);
}

#[test]
fn the_keys_of_a_host_give_read_only_access_to_its_agent() {
    let fleet = Fleet::start();
    let run_on_host = |arguments: &str| {
        let mut command = build_command(fleet.0.directory.path(), arguments);
        command
            .arg("hosts/site1-server0/agent.toml")
            .output()
            .unwrap()
    };
    expect_success(run_on_host("agent --check --config"));
    expect_success(run_on_host("wait --config"));
    assert!(
        expect_success(run_on_host("status --agent-config")).contains("site1-server0 at site1")
    );
    let refusal = run_on_host("override set all --agent-config").stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("read-only"));
}

#[test]
fn a_listing_spans_pages() {
    let fleet = Fleet::start();
    let lines: Vec<_> = (1..=10_002)
        .map(|index| format!("2001:db8::{index:x}\n"))
        .collect();
    fleet.write_file("list.txt", &lines.concat());
    fleet.get_text("rule import list.txt");
    assert_eq!(fleet.get_text("rule export --format list"), lines.concat());
    let table = fleet.get_text("rule list");
    assert_eq!(
        table.lines().nth(10_002).unwrap().find("src_addr"),
        table.find("MATCH")
    );
    let page = fleet.get_json("rule list --limit 10001");
    assert_eq!(page["rules"].as_array().unwrap().len(), 10_001);
    assert!(page["revision"].is_u64() && !page["next_cursor"].is_null());
}

#[test]
#[ignore = "needs FLOODDROP_CAPTURES"]
fn analyze_reads_all_captures_and_covers_each_flood() {
    let directory = std::env::var("FLOODDROP_CAPTURES").unwrap();
    let directory = Path::new(&directory);
    for kind in ["floods", "benign", "formats"] {
        for entry in fs::read_dir(directory.join(kind)).unwrap() {
            let path = entry.unwrap().path();
            let mut command = build_command(
                directory,
                "analyze --json --baseline benign/mixed-small-flows.pcap",
            );
            let report: Value =
                serde_json::from_str(&expect_success(command.arg(&path).output().unwrap()))
                    .unwrap();
            if kind == "floods" {
                let [coverage, collateral] =
                    ["coverage", "collateral"].map(|key| report[key].as_f64().unwrap());
                assert!(
                    coverage >= 0.95 && collateral <= 0.01,
                    "{}: {report}",
                    path.display()
                );
            }
        }
    }
}
