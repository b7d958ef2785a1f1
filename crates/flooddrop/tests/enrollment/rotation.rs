//! Invitations during a key rotation.

use std::fs;

use crate::fleet::{BINARY, Fleet, SEED, expect_error, expect_success, wait_until};

/// Writes the file `invitation` with the named token `scaler`, which also works during a rotation.
fn invite_host(fleet: &Fleet, site: &str) {
    let arguments = format!("host invite --site {site}");
    let token = expect_success(fleet.run_command_with_token(SEED, &arguments, "scaler.token"));
    fs::write(fleet.get_path("invitation"), token).unwrap();
}

#[test]
fn each_rotation_step_ends_the_earlier_invitations() {
    let mut fleet = Fleet::start(BINARY);
    fleet.create_operator_token("scaler");
    for step in ["introduce", "activate", "retire"] {
        fleet.assign_address(step);
        invite_host(&fleet, "ams");
        fleet.take_rotation_step(step);
        expect_error(&fleet.run_join(step, "invitation"), "invitation is unknown");
    }
    assert_eq!(fleet.list_agents(SEED), ["ams/ams-1"]);
}

#[test]
fn a_host_joins_with_an_invitation_of_an_agent_that_lacks_the_last_step() {
    let mut fleet = Fleet::start(BINARY);
    fleet.create_operator_token("scaler");
    fleet.take_rotation_step("introduce");
    // The agent cannot store its next keys: it reads a copy, which a directory then replaces.
    let config_file = fleet.get_path(&format!("fleet/hosts/{SEED}/agent.toml"));
    let copy_file = config_file.with_file_name("copy.toml");
    fs::copy(config_file.with_file_name("credentials.toml"), &copy_file).unwrap();
    let text = fs::read_to_string(&config_file).unwrap();
    fs::write(&config_file, text.replace("credentials.toml", "copy.toml")).unwrap();
    fleet.start_node(SEED);
    fleet.wait_until_connected(SEED);
    fs::remove_file(&copy_file).unwrap();
    fs::create_dir(&copy_file).unwrap();
    fleet.run_init("--rotate-keys activate");
    wait_until("the agent has learned of the step", || {
        fleet.get_text("history").contains("rotation step 2")
    });
    assert_eq!(fleet.fetch_json(SEED, "/v1/status")["key_generation"], 1);

    fleet.assign_address("fra-1");
    invite_host(&fleet, "fra");
    expect_success(fleet.run_join("fra-1", "invitation"));
    fleet.start_node("fra-1");
    fleet.wait_until_connected("fra-1");
}
