//! Restarts with intact, old, corrupt, failing and stalled disks.

use std::fs;

use rustix::fs::{CWD, Mode, mkfifoat};

use crate::client::{build_drop_rule, wait_until};
use crate::fleet::TestFleet;

fn is_enforcing_after_restart(fleet: &mut TestFleet, destination: &str) -> bool {
    fleet.restart_agent(0);
    let client = fleet.create_client(0);
    let is_ready = client.get_json("/v1/status")["ready"] == true;
    assert_eq!(client.drops_destination(destination), is_ready);
    is_ready
}

#[test]
fn only_an_intact_and_current_disk_is_enforced_without_the_log() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let rules_file = fleet.configs[0].node.data_directory.join("rules");
    fleet
        .create_client(0)
        .create_rule(&build_drop_rule("198.18.0.1"));
    fleet.restart_agent(0);
    let old_content = fs::read(&rules_file).unwrap();
    fleet
        .create_client(0)
        .create_rule(&build_drop_rule("198.18.0.2"));
    fleet.stop_replica();
    assert!(is_enforcing_after_restart(&mut fleet, "198.18.0.2"));

    let mut corrupt_content = fs::read(&rules_file).unwrap();
    *corrupt_content.last_mut().unwrap() ^= 1;
    for content in [old_content, corrupt_content, Vec::new()] {
        fleet.stop_agent(0);
        fs::write(&rules_file, content).unwrap();
        assert!(!is_enforcing_after_restart(&mut fleet, "198.18.0.1"));
    }
    fleet.start_replica();
    wait_until("the agent has caught up", || {
        fleet.create_client(0).drops_destination("198.18.0.2")
    });
}

#[test]
fn unwritable_disk_does_not_stop_filtering_and_is_repaired() {
    let fleet = TestFleet::provision_sites(&[1]);
    let data_directory = fleet.configs[0].node.data_directory.clone();
    fs::write(&data_directory, "not a directory").unwrap();
    let mut fleet = fleet.start_nodes();
    let client = fleet.create_client(0);
    client.create_rule(&build_drop_rule("198.18.0.1"));
    assert!(client.drops_destination("198.18.0.1"));
    wait_until("the failure is reported", || {
        client.has_alert("storage_failing")
    });

    fs::remove_file(&data_directory).unwrap();
    wait_until("the disk is repaired", || {
        !client.has_alert("storage_failing")
    });
    fleet.stop_replica();
    assert!(is_enforcing_after_restart(&mut fleet, "198.18.0.1"));
}

#[test]
fn override_is_confirmed_as_durable_only_once_it_is_stored() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let path = fleet.configs[0].node.data_directory.join("overrides");
    let client = fleet.create_client(0);
    client.create_rule(&build_drop_rule("198.18.0.1"));
    let set_override = || {
        client
            .send_request("PUT", "/v1/overrides/server/all", "")
            .expect_status(200)
    };
    fs::create_dir_all(&path).unwrap();
    assert_eq!(set_override()["is_durable"], false);
    assert!(!client.drops_destination("198.18.0.1"));

    fs::remove_dir(&path).unwrap();
    wait_until("the override is durable", || {
        set_override()["is_durable"] == true
    });
    let confirmed_content = fs::read(&path).unwrap();
    fleet.stop_agent(0);
    fs::write(&path, confirmed_content).unwrap();
    fleet.restart_agent(0);
    let listing = fleet.create_client(0).get_json("/v1/overrides");
    assert_eq!(listing["overrides"][0]["target"], "all");
}

#[test]
fn corrupt_overrides_file_keeps_the_emergency_stop_or_raises_an_alert() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let (client, directory) = (
        fleet.create_client(0),
        fleet.configs[0].node.data_directory.clone(),
    );
    client.create_rule(&build_drop_rule("198.18.0.1"));
    client
        .send_request("PUT", "/v1/overrides/server/all", "")
        .expect_status(200);
    let names = ["overrides", "overrides-copy"];
    for (corrupt_names, is_lost) in [
        (&names[1..], false),
        (&names[..1], false),
        (&names[..], true),
    ] {
        fleet.stop_agent(0);
        for name in corrupt_names {
            fs::write(directory.join(name), "corrupt").unwrap();
        }
        fleet.restart_agent(0);
        let client = fleet.create_client(0);
        assert_eq!(client.has_alert("overrides_lost"), is_lost);
        assert_eq!(client.drops_destination("198.18.0.1"), is_lost);
    }
}

#[test]
fn stalled_disk_does_not_stop_filtering() {
    let fleet = TestFleet::provision_sites(&[1]);
    // Opening a FIFO for writing blocks until it has a reader.
    let fifo_path = fleet.configs[0].node.data_directory.join("rules.new");
    fs::create_dir_all(fifo_path.parent().unwrap()).unwrap();
    mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    let fleet = fleet.start_nodes();
    let client = fleet.create_client(0);
    let reply = client.send_request("POST", "/v1/rules", &build_drop_rule("198.18.0.1"));
    let (is_dropped, timeout_count) = (
        client.drops_destination("198.18.0.1"),
        client.read_metric("flooddrop_storage_timeouts_total"),
    );
    drop(fs::File::open(&fifo_path).unwrap());
    assert_eq!((reply.status, is_dropped), (201, true));
    assert!(timeout_count > 0);
}

#[test]
fn first_reply_of_a_restarted_agent_has_its_rules_without_peers_or_log() {
    let mut fleet = TestFleet::start_sites(&[2]);
    fleet
        .create_client(0)
        .create_rule(&build_drop_rule("198.18.0.1"));
    fleet.stop_replica();
    fleet.stop_agent(1);
    fleet.restart_agent(0);
    assert!(fleet.create_client(0).drops_destination("198.18.0.1"));
}
