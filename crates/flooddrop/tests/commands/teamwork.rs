//! Named tokens, staged rules, feeds, and the feature level that they need.

use serde_json::json;

use crate::{Fleet, wait_until};

#[test]
fn a_named_token_is_recorded_confined_and_revoked() {
    let fleet = Fleet::start();
    for (name, options) in [
        ("alice", "--prefix 198.18.1.0/24"),
        ("viewer", "--read-only"),
        ("brief", "--ttl 1ms"),
    ] {
        fleet.write_file(
            name,
            &fleet.get_text(&format!("token create {name} {options}")),
        );
    }
    let id = fleet.get_json("rule add dst_addr=198.18.1.7 --user mallory --token-file alice")["id"]
        .take();
    let author = fleet.get_json(&format!(
        "rule show {} --token-file viewer",
        id.as_str().unwrap()
    ))["author"]
        .take();
    assert!(
        author["user"] == "alice" && author["token"] == "alice",
        "{author}"
    );
    for (arguments, expected) in [
        (
            "rule add dst_addr=198.18.2.7 --token-file alice",
            "unauthorized",
        ),
        ("override set all --token-file alice", "unauthorized"),
        ("policy set mode=observe --token-file alice", "unauthorized"),
        ("token create eve --token-file alice", "unauthorized"),
        (
            "rule add dst_addr=198.18.1.7 --token-file viewer",
            "read-only",
        ),
        ("status --token-file brief", "expired"),
    ] {
        fleet.assert_error(arguments, expected);
    }
    let is_accepted_elsewhere = || {
        fleet
            .run_command("rule list --token-file alice --server site1-server0")
            .status
            .success()
    };
    wait_until("the other site accepts the token", is_accepted_elsewhere);
    fleet.get_text("token revoke alice");
    fleet.assert_error("rule list --token-file alice", "revoked");
    wait_until("the other site refuses the token", || {
        !is_accepted_elsewhere()
    });
}

#[test]
fn a_rule_is_widened_from_counting_at_one_site_to_dropping_at_all() {
    let fleet = Fleet::start();
    let id = fleet.get_json("rule add 192.0.2.1 --site site1 --mode observe")["id"].take();
    for (options, expected) in [
        ("--ttl 1h", ["pass", "pass"]),
        ("--mode enforce", ["pass", "drop"]),
        ("--all-sites", ["drop", "drop"]),
    ] {
        let version =
            fleet.get_json(&format!("rule update {} {options}", id.as_str().unwrap()))["version"]
                .take();
        wait_until("the other site has the update", || {
            fleet.get_json("rule list --server site1-server0")["rules"][0]["version"] == version
        });
        let verdicts = [0, 1].map(|site| {
            fleet.get_json(&format!("explain 192.0.2.1 --server site{site}-server0"))["verdict"]
                .take()
        });
        assert_eq!(verdicts, expected, "{options}");
    }
}

#[test]
fn a_feed_writes_only_its_difference_and_survives_an_export() {
    let fleet = Fleet::start();
    let import_list = |content, options| {
        fleet.write_file("list", content);
        fleet.get_json(&format!("rule import list --feed scanners{options}"))
    };
    let revision = import_list("192.0.2.1\n192.0.2.2", "")["revision"]
        .as_u64()
        .unwrap();
    let expected = json!({"added": 1, "updated": 0, "removed": 1});
    assert_eq!(
        import_list("192.0.2.2\n192.0.2.3", " --dry-run")["changes"],
        expected
    );
    assert_eq!(
        import_list("192.0.2.2\n192.0.2.3", "")["revision"],
        revision + 2
    );
    fleet.write_file("list", "");
    fleet.assert_error("rule import list --feed scanners", "empty");
    fleet.get_text("rule export rules.json");
    fleet.get_text("feed remove scanners");
    assert_eq!(fleet.get_text("rule list"), "No rules.\n");
    fleet.get_text("rule import rules.json");
    assert_eq!(fleet.get_json("feed list")["feeds"][0]["rule_count"], 2);
}

#[test]
fn output_has_site_names_defaults_and_scopes() {
    let fleet = Fleet::start();
    for (arguments, expected) in [
        (
            "rule add 192.0.2.1 --site site1 --mode observe --ttl 90d",
            "for 90d\n",
        ),
        ("rule list", "drop at 1 site (only counting)"),
        ("rule show g1", "drop at 1 site (only counting)"),
        (
            "rule update g1 --mode enforce --ttl 90m",
            "only at site1, for 1h30m",
        ),
        (
            "policy set mode=observe --site site1",
            "site=site1 mode=observe",
        ),
        ("policy show", "site=site1 mode=observe"),
        ("policy show", "10 times threshold_pps"),
        (
            "override set all --server site0-server0",
            "`server` covers only site0-server0",
        ),
    ] {
        fleet.assert_output(arguments, expected);
    }
    wait_until("the history has the staged rule", || {
        fleet
            .get_text("history")
            .contains("g1 drop at 1 site (only counting)")
    });
    fleet.assert_error("rule withdraw g1 --token-file read-token", "another token");
    assert!(!fleet.get_text("rule withdraw g1").contains("Detection"));
}

#[test]
fn a_repeated_update_gets_its_first_outcome_and_undoes_no_later_change() {
    let fleet = Fleet::start();
    fleet.get_text("rule add 192.0.2.1");
    fleet.get_text("policy set protected_prefixes+=10.0.0.0/24");
    for (index, (command, later_command)) in [
        (
            "policy set protected_prefixes-=10.0.0.0/24",
            "policy set rule_ttl_s=70",
        ),
        ("policy set threshold_pps=2M", "policy set threshold_pps=3M"),
        (
            "rule update g1 --pps 5",
            "rule update g1 --pps 7 --mode observe",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let command = format!("{command} --idempotency-key {index}");
        let expected = fleet.get_json(&command);
        fleet.get_text(later_command);
        assert_eq!(fleet.get_json(&command), expected);
        fleet.assert_output(&command, "An earlier attempt");
    }
    assert_eq!(fleet.get_json("policy show")["threshold_pps"], 3_000_000);
    assert_eq!(fleet.get_json("rule show g1")["pps"], 7);
    for (command, expected) in [
        (
            "policy set threshold_pps=4M --idempotency-key 1",
            "different request",
        ),
        (
            "rule update g1 --pps 5 --mode enforce --idempotency-key 2",
            "different request",
        ),
        (
            "policy set protected_prefixes-=10.0.0.0/24 --idempotency-key 3",
            "not in the list",
        ),
    ] {
        fleet.assert_error(command, expected);
    }
    fleet.assert_output("policy set threshold_pps=4M --idempotency-key 3", "Saved");
}

#[test]
fn a_new_fleet_accepts_a_policy_file_that_is_older_than_it() {
    let fleet = Fleet::start();
    let mut policy = fleet.get_json("policy show");
    policy["threshold_pps"] = 2_000_000.into();
    fleet.write_file("policy.json", &policy.to_string());
    let file = std::fs::File::open(fleet.0.directory.path().join("policy.json")).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    for site in ["site0", "site1"] {
        crate::wait_until("the history has the first policy", || {
            let history = fleet.get_json(&format!("history --category policy --site {site}"));
            history.to_string().contains("threshold_pps")
        });
    }
    fleet.get_text("policy set --file policy.json");
}

#[test]
fn upgrade_finish_at_the_latest_level_claims_no_change() {
    let output = Fleet::start().get_text("upgrade finish");
    assert!(
        output.starts_with("The log is at feature level "),
        "{output}"
    );
}
