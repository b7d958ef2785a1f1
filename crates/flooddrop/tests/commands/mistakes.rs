//! Commands that would do more than the operator meant.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::Fleet;

#[test]
fn a_rule_with_a_broad_effect_needs_confirmation_and_is_echoed() {
    let fleet = Fleet::start();
    fleet.write_file("halves", "198.18.0.0/16\n198.19.0.0/16");
    fleet.write_file("bogons", "192.0.2.1\n127.0.0.0/8");
    for (arguments, expected) in [
        ("rule add dst_addr=198.18.0.0/15", "protected prefix"),
        ("allow add dst_addr=198.18.0.0/15", "protected prefix"),
        ("rule import halves --field dst_addr", "protected prefix"),
        ("rule import bogons --feed bogons", "control traffic"),
    ] {
        fleet.assert_error(arguments, expected);
        fleet.assert_output(&format!("{arguments} --confirm-broad"), "with no expiry");
    }
    fleet.assert_output(
        "allow add 192.0.2.53 protocol=udp src_port=53",
        "fragment=later",
    );
}

#[test]
fn a_very_long_reason_is_refused() {
    Fleet::start().assert_error(
        &format!("rule add 192.0.2.1 --reason {}", "x".repeat(100_000)),
        "the limit is 256",
    );
}

#[test]
fn explain_does_not_lead_with_a_verdict_that_an_omitted_field_decides() {
    let fleet = Fleet::start();
    fleet.get_text("rule add dst_addr=198.18.0.1 protocol=udp src_port=123");
    for (terms, expected) in [
        ("protocol=udp", "undecided"),
        ("protocol=tcp", "pass"),
        ("protocol=udp src_port=123", "drop"),
    ] {
        let text = fleet.get_text(&format!("explain dst_addr=198.18.0.1 {terms}"));
        assert!(text.starts_with(expected), "{text}");
    }
}

#[test]
fn a_saved_policy_file_undoes_no_later_change() {
    let fleet = Fleet::start();
    fleet.get_text("policy set threshold_pps=2M");
    fleet.write_file("policy.json", &fleet.get_text("policy show --json"));
    for (setting, expected) in [
        ("mode=observe", "from observe to enforce"),
        ("threshold_pps=3M", "undo the change of threshold_pps"),
    ] {
        let revision = fleet.get_json(&format!("policy set {setting}"))["revision"]
            .as_u64()
            .unwrap();
        fleet.assert_error("policy set --file policy.json", expected);
        fleet.assert_output(
            "policy set --file policy.json --force --dry-run",
            "Nothing was saved",
        );
        for options in [" --force", ""] {
            assert_eq!(
                fleet.get_json(&format!("policy set --file policy.json{options}"))["revision"],
                revision + 1
            );
        }
    }
    fleet.assert_error("policy set threshold_pps=1k", "too few samples");
}

#[test]
fn a_saved_policy_file_does_not_reset_a_key_that_it_has_at_the_default() {
    let fleet = Fleet::start();
    fleet.get_text("policy set threshold_pps=2M");
    fleet.write_file("policy.json", &fleet.get_text("policy show --json"));
    for (key, value) in [
        ("tunnel_sources", "10.0.0.0/24"),
        ("fleet_threshold_pps", "30M"),
    ] {
        fleet.get_text(&format!("policy set {key}={value}"));
        fleet.assert_error(
            "policy set --file policy.json",
            &format!("undo the change of {key}"),
        );
        fleet.get_text("policy set --file policy.json --force");
    }
}

#[test]
fn an_empty_value_restores_the_default_fleet_threshold() {
    let fleet = Fleet::start();
    fleet.get_text("policy set fleet_threshold_pps=30M");
    fleet.get_text("policy set fleet_threshold_pps=");
    assert!(fleet.get_json("policy show")["fleet_threshold_pps"].is_null());
    fleet.assert_error("policy set fleet_threshold=", "unknown key");
}

#[test]
fn explain_names_the_challenge_that_a_packet_must_answer() {
    let fleet = Fleet::start();
    fleet.get_text("rule add dst_addr=198.18.0.1 protocol=tcp tcp_flags=S --action challenge");
    let explain = "explain dst_addr=198.18.0.1 protocol=tcp tcp_flags=S";
    assert_eq!(fleet.get_json(explain)["reason"], "challenged");
    fleet.assert_output(explain, "answers the challenge");
}

#[test]
fn a_saved_policy_file_undoes_neither_the_first_change_nor_one_of_a_long_list() {
    let fleet = Fleet::start();
    let hosts: Vec<_> = (1..20).map(|host| format!("10.0.0.{host}")).collect();
    for added in [&hosts.join(","), "10.0.1.0/24"] {
        fleet.write_file("policy.json", &fleet.get_text("policy show --json"));
        fleet.get_text(&format!("policy set protected_prefixes+={added}"));
        fleet.assert_error("policy set --file policy.json", "undo the change");
    }
}

#[test]
fn repeating_the_setting_of_an_override_changes_nothing() {
    let fleet = Fleet::start();
    for (site, expected) in [(0, "Saved"), (1, "Saved"), (0, "Kept")] {
        let text = fleet.get_text(&format!("policy set mode=observe --site {site}"));
        assert!(text.starts_with(expected), "{text}");
    }
}

#[test]
fn explain_finds_a_candidate_rule_beyond_the_first_page() {
    let fleet = Fleet::start();
    let lines: Vec<_> = (1..=1000)
        .map(|port| format!("dst_addr=198.18.0.1 protocol=tcp dst_port={port}"))
        .collect();
    fleet.write_file("list", &lines.join("\n"));
    fleet.get_text("rule import list");
    fleet.get_text("rule add dst_addr=198.18.0.1 protocol=udp src_port=123");
    let text = fleet.get_text("explain dst_addr=198.18.0.1 protocol=udp");
    assert!(text.starts_with("undecided"), "{text}");
}

#[test]
fn skip_existing_recognizes_a_rule_whose_sites_are_given_by_name() {
    let fleet = Fleet::start();
    fleet.write_file("list", "192.0.2.1");
    for (site, expected_count) in [("site1", 1), ("SITE1", 0), ("site0", 1)] {
        let reply = fleet.get_json(&format!("rule import list --skip-existing --site {site}"));
        assert_eq!(reply["rule_count"], expected_count, "{site}");
    }
}

#[test]
fn a_refused_import_of_an_export_restores_none_of_its_feeds() {
    let fleet = Fleet::start();
    let rules = r#"[{"match": {"src_addr": "192.0.2.1"}, "feed": "scanners"},
        {"match": {"dst_addr": "198.18.0.0/15"}}]"#;
    fleet.write_file("rules.json", rules);
    fleet.assert_error("rule import rules.json", "protected prefix");
    fleet.get_text("policy set rule_limit=1");
    fleet.assert_error("rule import rules.json --confirm-broad", "rule_limit");
    assert_eq!(fleet.get_text("rule list"), "No rules.\n");
}

#[test]
fn an_export_keeps_the_permissions_of_its_file() {
    let fleet = Fleet::start();
    let path = fleet.0.directory.path().join("rules.json");
    fleet.write_file("rules.json", "");
    fs::set_permissions(&path, PermissionsExt::from_mode(0o666)).unwrap();
    fleet.get_text("rule export rules.json");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o666);
}

#[test]
fn an_environment_variable_sends_no_command_to_another_fleet() {
    let (production, trial) = (Fleet::start(), Fleet::start());
    let manifest = production.read_manifest();
    let mut nodes = manifest["nodes"].as_array().unwrap().iter();
    let agent = nodes.find(|node| node["role"] == "agent").unwrap();
    trial.write_file("production-token", manifest["token"].as_str().unwrap());
    let build_addition = |options: &str| {
        let arguments = format!("rule add 192.0.2.1{options}");
        let mut command = crate::build_command(trial.0.directory.path(), &arguments);
        command.env("FLOODDROP_API_URL", agent["api_url"].as_str().unwrap());
        command.env("FLOODDROP_TOKEN_FILE", "production-token");
        command
    };
    crate::expect_success(build_addition(" --fleet .").output().unwrap());
    for (mut command, expected) in [
        (build_addition(""), "unset one of them"),
        (
            build_addition(" --agent-config hosts/site0-server0/agent.toml"),
            "unauthorized",
        ),
    ] {
        let output = command.env("FLOODDROP_FLEET", ".").output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
    assert_eq!(production.get_text("rule export --format list"), "");
    assert_eq!(trial.get_text("rule export --format list"), "192.0.2.1\n");
}
