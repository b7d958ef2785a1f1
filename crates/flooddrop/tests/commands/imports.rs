//! Commands that must keep the changes of others, and say what is true.

use std::process::Stdio;

use crate::{Fleet, build_command};

fn count_rules(fleet: &Fleet) -> usize {
    fleet.get_json("rule list")["rules"]
        .as_array()
        .unwrap()
        .len()
}

#[test]
fn the_import_of_an_export_withdraws_no_rule_of_its_feeds() {
    let fleet = Fleet::start();
    fleet.write_file("list", "192.0.2.1\n192.0.2.2");
    fleet.get_text("allow import list --feed partners");
    fleet.get_text("rule export part.json --address 192.0.2.1");
    fleet.get_text("rule import part.json");
    assert_eq!(count_rules(&fleet), 2);
    fleet.write_file("list", "192.0.2.2\n192.0.2.3");
    fleet.get_text("allow import list --feed partners");
    fleet.get_text("rule import part.json");
    assert_eq!(fleet.get_json("feed list")["feeds"][0]["rule_count"], 3);
}

#[test]
fn an_export_of_a_broad_rule_reads_back() {
    let fleet = Fleet::start();
    fleet.get_text("rule add dst_addr=198.18.0.0/15 --pps 1M --confirm-broad");
    fleet.get_text("rule export rules.json");
    assert_eq!(fleet.get_json("rule import rules.json")["rule_count"], 1);
}

#[test]
fn a_closed_standard_output_neither_stops_an_import_nor_hides_a_failure() {
    let fleet = Fleet::start();
    let rules = r#"[{"match": {"src_addr": "192.0.2.1"}, "feed": "a"}, {"match": {"src_addr": "192.0.2.2"}}]"#;
    fleet.write_file("rules.json", rules);
    let is_successful = |arguments| {
        let writer = std::io::pipe().unwrap().1;
        let mut command = build_command(fleet.0.directory.path(), arguments);
        command
            .stdout(writer)
            .stderr(Stdio::null())
            .status()
            .unwrap()
            .success()
    };
    assert!(is_successful("rule import rules.json --fleet ."));
    assert_eq!(count_rules(&fleet), 2);
    assert!(!is_successful("rule withdraw g1 g999 --fleet ."));
}

#[test]
fn a_policy_file_does_not_end_the_observe_mode_of_a_site_for_a_prefix() {
    let fleet = Fleet::start();
    fleet.get_text("policy set mode=observe --site site0");
    let mut policy = fleet.get_json("policy show");
    policy["prefix_overrides"] =
        serde_json::json!([{"prefix": "198.18.0.0/24", "mode": "enforce"}]);
    fleet.write_file("policy.json", &policy.to_string());
    fleet.assert_error("policy set --file policy.json", "from observe to enforce");
}

#[test]
fn an_unquoted_count_with_a_thousands_separator_is_refused() {
    let fleet = Fleet::start();
    fleet.write_file(
        "policy.toml",
        "protected_prefixes = [\"198.18.0.0/15\"]\noverload_pps = 500.000",
    );
    fleet.assert_error("policy set --file policy.toml", "ambiguous");
    let rule = r#"{"action": "rate_limit", "match": {"src_addr": "192.0.2.1"}, "pps": 20.000}"#;
    fleet.write_file("rules.json", &format!("[{rule}]"));
    fleet.assert_error("rule import rules.json", "ambiguous");
    fleet.0.send_request(0, "POST /v1/rules", rule).unwrap_err();
    fleet
        .0
        .send_request(0, "POST /v1/rules", &rule.replace("20.000", "20.0"))
        .unwrap();
}

#[test]
fn an_empty_term_or_an_invalid_setting_is_a_usage_error() {
    let fleet = Fleet::start();
    for arguments in [
        "rule add dst_addr=198.18.0.1 ",
        "policy set bogus=1",
        "policy set mode=obsrve",
    ] {
        assert_eq!(
            fleet.run_command(arguments).status.code(),
            Some(2),
            "{arguments}"
        );
    }
}

#[test]
fn explain_is_undecided_without_the_protocol_or_the_other_address() {
    let fleet = Fleet::start();
    for (rule, packet) in [
        (
            "dst_addr=198.18.0.1 dst_port=443",
            "dst_addr=198.18.0.1 dst_port=443",
        ),
        ("192.0.2.0/24", "dst_addr=198.18.0.2 protocol=tcp"),
    ] {
        fleet.get_text(&format!("rule add {rule}"));
        fleet.assert_output(&format!("explain {packet}"), "undecided");
    }
}

#[test]
fn simultaneous_updates_keep_each_other_and_the_expiry() {
    let fleet = Fleet::start();
    for _ in 0..5 {
        let saved = fleet.get_json("rule add 192.0.2.1 --ttl 1h");
        let id = saved["id"].as_str().unwrap();
        let expiry = fleet.get_json(&format!("rule show {id}"))["expires_at_unix_ms"].take();
        std::thread::scope(|scope| {
            for options in ["--mode observe", "--pps 5"] {
                let fleet = &fleet;
                scope.spawn(move || fleet.get_text(&format!("rule update {id} {options}")));
            }
        });
        let rule = fleet.get_json(&format!("rule show {id}"));
        assert!(rule["rule_mode"] == "observe" && rule["pps"] == 5, "{rule}");
        assert_eq!(rule["expires_at_unix_ms"], expiry);
    }
}

#[test]
fn a_reason_does_not_read_as_a_verified_author() {
    let fleet = Fleet::start();
    fleet.get_text("rule add 192.0.2.1 --user= --reason alice");
    crate::wait_until("the history has the rule", || {
        fleet.get_text("history").contains("alice")
    });
    fleet.assert_output("history", "(no user: alice)");
}

#[test]
fn a_dry_run_of_the_policy_gets_the_refusal_of_the_write() {
    let fleet = Fleet::start();
    fleet.assert_error("policy set threshold_pps=100 --dry-run", "threshold_pps");
    fleet.assert_output("policy set threshold_pps=2M --dry-run", "Nothing was saved");
    assert_eq!(fleet.get_json("policy show")["threshold_pps"], 1_000_000);
}

#[test]
fn an_edited_policy_file_does_not_remove_a_later_prefix() {
    let fleet = Fleet::start();
    let mut policy = fleet.get_json("policy show");
    fleet.get_text("policy set protected_prefixes+=100.64.0.0/24");
    let prefixes = policy["protected_prefixes"].as_array_mut().unwrap();
    prefixes.push("100.64.1.0/24".into());
    fleet.write_file("policy.json", &policy.to_string());
    fleet.assert_error("policy set --file policy.json", "would undo");
}

#[test]
fn skip_existing_does_not_rely_on_a_feed() {
    let fleet = Fleet::start();
    fleet.write_file("list", "192.0.2.7");
    fleet.get_text("allow import list --feed cdn");
    assert_eq!(
        fleet.get_json("allow import list --skip-existing")["rule_count"],
        1
    );
    fleet.assert_error("allow add 192.0.2.8 --ttl 3.600", "ambiguous");
}

#[test]
fn explain_is_undecided_without_the_fields_of_spare_or_of_a_fragment() {
    let fleet = Fleet::start();
    fleet.get_text("rule add dst_addr=203.0.113.7 protocol=udp spare=opening");
    let reply =
        fleet.get_json("explain dst_addr=203.0.113.7 protocol=udp payload_prefix=0x12340100");
    assert_eq!(reply["is_decided"], false);
    fleet.get_text("rule add dst_addr=203.0.113.8 protocol=udp length=1400-1500");
    let reply = fleet.get_json("explain dst_addr=203.0.113.8 protocol=udp fragment=later");
    assert_eq!(reply["is_decided"], false);
}

#[test]
fn repeated_removal_gets_its_first_outcome() {
    let fleet = Fleet::start();
    let add_entry = || {
        fleet.get_json("allow add 192.0.2.7")["id"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let by_id = format!("allow remove {} --idempotency-key first", add_entry());
    for command in [&by_id, "allow remove 192.0.2.7 --idempotency-key second"] {
        let expected = fleet.get_text(command);
        assert_eq!(fleet.get_text(command), expected);
        add_entry();
        add_entry();
        assert_eq!(fleet.get_text(command), expected);
        assert_eq!(count_rules(&fleet), 2);
    }
}

#[test]
fn repeated_import_of_a_listing_gets_its_first_outcome() {
    let fleet = Fleet::start();
    fleet.get_text("rule add 192.0.2.1 --ttl 1h");
    fleet.write_file("listing", &fleet.get_json("rule list").to_string());
    let command = "rule import listing --idempotency-key once";
    let expected = fleet.get_json(command);
    std::thread::sleep(std::time::Duration::from_millis(1100));
    assert_eq!(fleet.get_json(command), expected);
    fleet.assert_error(&format!("{command} --ttl 2h"), "different request");
    assert_eq!(count_rules(&fleet), 2);
}

#[test]
fn only_an_export_can_have_a_mapped_address() {
    let fleet = Fleet::start();
    let rules = r#"[{"action": "drop", "match": {"src_addr": "::ffff:192.0.2.9"}}]"#;
    fleet.write_file("rules.json", rules);
    fleet.assert_error("rule import rules.json --confirm-broad", "IPv4-mapped");
    fleet.write_file(
        "rules.json",
        &format!(r#"{{"format_version": 1, "rules": {rules}}}"#),
    );
    assert_eq!(fleet.get_json("rule import rules.json")["rule_count"], 1);
    for arguments in [
        "update g1 --ttl 1h",
        "export rules.json",
        "import rules.json",
    ] {
        fleet.get_text(&format!("rule {arguments}"));
    }
}

#[test]
fn a_rule_that_spares_one_way_flows_says_so() {
    let fleet = Fleet::start();
    let terms = "dst_addr=198.18.0.1 protocol=udp connection=new";
    for command in ["rule add", "explain"] {
        fleet.assert_output(&format!("{command} {terms}"), "spares each UDP flow");
    }
    fleet.get_text("rule export rules.json");
    let output = fleet.run_command("rule import rules.json");
    assert!(String::from_utf8_lossy(&output.stderr).contains("spares each UDP flow"));
}
