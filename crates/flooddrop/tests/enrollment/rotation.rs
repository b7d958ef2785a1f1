//! Invitations during a key rotation.

use std::fs;
use std::net::{Ipv6Addr, TcpListener};

use crate::fleet::{BINARY, Fleet, REPLICAS, SEED, expect_error, expect_success, wait_until};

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

#[test]
fn a_listed_host_of_the_other_address_family_confirms_its_installed_keys() {
    let listeners = [(); 2].map(|()| TcpListener::bind((Ipv6Addr::LOCALHOST, 0)));
    let [Ok(peer_port), Ok(api_port)] =
        listeners.map(|it| Ok::<_, std::io::Error>(it?.local_addr()?.port()))
    else {
        return eprintln!("skipped: this host has no IPv6 loopback address");
    };
    let mut fleet = Fleet::start(BINARY);
    fleet.write_inventory(&[SEED, "ams-2"]);
    let path = fleet.get_path("inventory.toml");
    let inventory = fs::read_to_string(&path).unwrap().replace(
        &format!(" address = '{}'", fleet.get_address("ams-2")),
        &format!(" address = '::1', peer_port = {peer_port}, api_port = {api_port}"),
    );
    fs::write(path, inventory).unwrap();
    fleet.run_init("");
    wait_until("the directory lists the host", || {
        fleet.list_agents(SEED).len() == 2
    });
    for step in ["introduce", "activate", "retire"] {
        fleet.run_init(&format!("--rotate-keys {step}"));
        fleet.start_node("ams-2");
        wait_until("both agents have confirmed the step", || {
            let arguments = format!("host keys --wait {step} --timeout 5s");
            fleet.run_command_at(SEED, &arguments).status.success()
        });
    }
}

/// During a rotation, the leader cannot tell this host from one that a stolen `issuer.toml` has signed.
#[test]
#[should_panic(expected = "the host is locked out")]
fn known_bug_a_host_that_a_restore_has_lost_returns_during_a_rotation() {
    let mut fleet = Fleet::start(BINARY);
    expect_success(fleet.run_log_command("backup log.backup"));
    fleet.assign_address("lost");
    fleet.enroll_host("ams", "lost");
    for name in REPLICAS.into_iter().chain([SEED]) {
        fleet.kill_node(name);
        for directory in ["data", "runtime"] {
            fs::remove_dir_all(fleet.get_path(&format!("fleet/hosts/{name}/{directory}"))).unwrap();
        }
    }
    for name in REPLICAS {
        fleet.start_node(name);
    }
    wait_until("the log is restored", || {
        fleet.run_log_command("restore log.backup").status.success()
    });
    fleet.start_node(SEED);
    fleet.wait_until_connected(SEED);
    fleet.take_rotation_step("introduce");
    fleet.start_node("lost");
    let is_listed = || fleet.list_agents(SEED).len() == 2;
    wait_until("the leader answers the host", || {
        let log = fs::read_to_string(fleet.get_path("lost.log")).unwrap();
        is_listed() || log.contains("is not in the directory")
    });
    assert!(is_listed(), "the host is locked out");
}
