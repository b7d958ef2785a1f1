//! What a copy of `authority.json` obtains from a key rotation.

use std::fs;

use flooddrop_config::Credentials;

use crate::fleet::{BINARY, Fleet, SEED, expect_error, expect_success, wait_until};

/// Starts the agent `copy` at its own address, with the files of [`SEED`] that `init` writes from a
/// copy of `authority.json`.
fn start_copy(fleet: &mut Fleet) {
    let (address, copy_address) = (fleet.get_address(SEED), fleet.assign_address("copy"));
    let inventory = fs::read_to_string(fleet.get_path("inventory.toml")).unwrap();
    let inventory = inventory
        .replace(&address.to_string(), &copy_address.to_string())
        .replace(&format!("hosts/{SEED}/"), "hosts/copy/");
    fs::write(fleet.get_path("copy.toml"), inventory).unwrap();
    fs::create_dir(fleet.get_path("copy")).unwrap();
    let authority_files = ["fleet", "copy"].map(|it| fleet.get_path(it).join("authority.json"));
    fs::copy(&authority_files[0], &authority_files[1]).unwrap();
    let mut init = fleet.build_command("init copy.toml --output copy");
    expect_success(init.output().unwrap());
    let files = fleet.get_path(&format!("copy/hosts/{SEED}"));
    fs::rename(files, fleet.get_path("fleet/hosts/copy")).unwrap();
    fleet.start_node("copy");
    fleet.wait_until_connected("copy");
}

#[test]
fn a_copy_of_the_authority_gets_no_keys_of_a_rotation_in_an_agents_name() {
    let mut fleet = Fleet::start(BINARY);
    // The real host is down, so the leader sees no second key for it.
    fleet.kill_node(SEED);
    start_copy(&mut fleet);
    let credentials_file = fleet.get_path("fleet/hosts/copy/credentials.toml");
    let count_site_keys = || (Credentials::load(&credentials_file).unwrap().site_keys).len();
    let old_credentials = fs::read(&credentials_file).unwrap();
    let count_refusals = |fleet: &Fleet| {
        let log = fs::read_to_string(fleet.get_path("copy.log")).unwrap();
        log.matches("but the request came from").count()
    };
    for (index, step) in ["introduce", "activate", "retire"].into_iter().enumerate() {
        fleet.run_init(&format!("--rotate-keys {step}"));
        // After a refusal, an agent waits for about a minute.
        fleet.start_node("copy");
        wait_until("the leader answers the copy", || {
            count_refusals(&fleet) > index || count_site_keys() > 1
        });
        assert!(
            fs::read(&credentials_file).unwrap() == old_credentials,
            "the copy has the keys of `{step}`"
        );
    }
    fleet.start_node(SEED);
    fleet.wait_until_connected(SEED);
    fleet.get_text("host keys --wait retire --timeout 1m");
}

#[test]
fn only_a_named_token_from_before_a_rotation_invites_during_it() {
    let fleet = Fleet::start(BINARY);
    fs::copy(fleet.get_path("fleet/token"), fleet.get_path("old.token")).unwrap();
    fleet.create_operator_token("earlier");
    let invite_host = |token: &str| {
        fleet.run_command_with_token(SEED, "host invite --site ams", &format!("{token}.token"))
    };
    for step in ["introduce", "activate"] {
        fleet.take_rotation_step(step);
        fleet.create_operator_token(step);
        for token in ["old", "introduce", step] {
            expect_error(&invite_host(token), "during a key rotation");
        }
        expect_success(invite_host("earlier"));
    }
    fleet.take_rotation_step("retire");
    expect_error(&invite_host("old"), "not valid for this fleet");
    fleet.get_text("host invite --site ams");
}
