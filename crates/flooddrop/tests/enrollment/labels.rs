//! Site labels, which reach every agent through the log's directory.

use std::fs;

use serde_json::{Value, json};

use crate::fleet::{BINARY, Fleet, SEED, expect_error, wait_until};

#[test]
fn a_label_selects_the_sites_of_a_rule_and_of_the_policy() {
    let fleet = Fleet::start(BINARY);
    let path = fleet.get_path("inventory.toml");
    let sites = "[[site]]\nname = 'fra'\nlabels = ['eu', 'canary']\n\
                 [[site]]\nname = 'sin'\nlabels = ['Canary']\n";
    fs::write(&path, fs::read_to_string(&path).unwrap() + sites).unwrap();
    fleet.run_init("");
    let fetch_sites = || fleet.fetch_json(SEED, "/v1/directory")["sites"].take();
    wait_until("the log has the sites", || fetch_sites()[2].is_object());
    let sites = fetch_sites();
    let expected_ids = json!([sites[1]["id"], sites[2]["id"]]);
    let sort_ids = |ids: &Value| {
        let mut ids: Vec<u64> = serde_json::from_value(ids.clone()).unwrap();
        ids.sort_unstable();
        ids
    };

    fs::write(fleet.get_path("list.txt"), "192.0.2.7\n").unwrap();
    for _ in 0..2 {
        fleet.get_text("rule import list.txt --skip-existing --site label=canary,fra");
    }
    let rules = fleet.fetch_json(SEED, "/v1/rules?search=192.0.2.7")["rules"].take();
    assert_eq!(rules.as_array().unwrap().len(), 1);
    assert_eq!(sort_ids(&rules[0]["sites"]), sort_ids(&expected_ids));

    fleet.get_text("policy set mode=observe --site label=canary");
    let overrides = fleet.fetch_json(SEED, "/v1/policy")["site_overrides"].take();
    let ids = overrides
        .as_array()
        .unwrap()
        .iter()
        .map(|entry| entry["site"].clone());
    assert_eq!(sort_ids(&ids.collect()), sort_ids(&expected_ids));

    for (arguments, expected) in [
        (
            "rule add 192.0.2.8 --site label=us",
            "no site with the label \"us\"",
        ),
        (
            "policy set mode=observe --site label=",
            "no site with the label \"\"",
        ),
        ("attacks --site label=canary", "selects 2 sites"),
    ] {
        expect_error(&fleet.run_command_at(SEED, arguments), expected);
    }
}

#[test]
fn a_label_selects_the_sites_of_the_status_and_of_a_dry_run() {
    let mut fleet = Fleet::start(BINARY);
    for (site, name) in [("fra", "fra-1"), ("sin", "sin-1")] {
        fleet.add_agent(site, name);
    }
    let path = fleet.get_path("inventory.toml");
    let sites = "[[site]]\nname = 'fra'\nlabels = ['canary']\n\
                 [[site]]\nname = 'sin'\nlabels = ['canary']\n";
    fs::write(&path, fs::read_to_string(&path).unwrap() + sites).unwrap();
    fleet.run_init("");
    wait_until("the log has the labels", || {
        fleet.fetch_json(SEED, "/v1/directory?site=label%3Dcanary")["sites"][1].is_object()
    });

    let text = fleet.get_text("status --site label=canary");
    let is_listed = ["fra-1", "sin-1", SEED].map(|name| text.contains(name));
    assert_eq!(is_listed, [true, true, false], "{text}");
    let text = fleet.get_text("rule add 192.0.2.7 --site label=canary --dry-run --json");
    let estimate: Value = serde_json::from_str(&text).unwrap();
    assert_eq!(estimate["server_count"], 1);
}
