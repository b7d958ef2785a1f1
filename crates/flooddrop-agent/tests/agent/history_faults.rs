//! Requests while the history's files are stalled or unwritable.

use std::fs;
use std::path::PathBuf;

use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::json;

use crate::client::{build_drop_rule, wait_until};
use crate::fleet::TestFleet;
use crate::floods::start_flood;
use crate::other_sites::wait_for_first_id;

/// A FIFO among the history's segments. Opening the history blocks until this is dropped.
struct StalledSegment(PathBuf);

impl Drop for StalledSegment {
    fn drop(&mut self) {
        let _writer = fs::File::options().read(true).write(true).open(&self.0);
        fs::remove_file(&self.0).unwrap();
    }
}

fn start_with_stalled_history() -> (TestFleet, StalledSegment) {
    let fleet = TestFleet::provision_sites(&[1]);
    let path = fleet.configs[0]
        .node
        .data_directory
        .join("history/policy/1");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    (fleet.start_nodes(), StalledSegment(path))
}

#[test]
fn overrides_on_a_stalled_history_leave_threads_for_other_requests() {
    let (fleet, _segment) = start_with_stalled_history();
    let client = fleet.create_client(0);
    // The blocking pool has 32 threads.
    for method in ["PUT", "DELETE"].repeat(20) {
        client
            .send_request(method, "/v1/overrides/server/all", "")
            .expect_status(200);
    }
    let body = json!({"rules": [build_drop_rule("198.18.0.1")]});
    client
        .send_request("POST", "/v1/rules/import", &body)
        .expect_status(201);
}

#[test]
fn ongoing_attack_is_found_by_its_id_with_a_stalled_history() {
    let (fleet, _segment) = start_with_stalled_history();
    let (_flood_guard, client) = (start_flood(&fleet), fleet.create_client(0));
    let id = wait_for_first_id(&client, "/v1/attacks", "attacks");
    assert_eq!(
        client.get_json(&format!("/v1/attacks/{id}"))["victim"],
        "198.18.0.1"
    );
}

#[test]
fn history_marks_the_entries_that_it_could_not_write() {
    let fleet = TestFleet::provision_sites(&[1]);
    let path = fleet.configs[0].node.data_directory.join("history");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, "not a directory").unwrap();
    let fleet = fleet.start_nodes();
    let client = fleet.create_client(0);
    client.create_rule(&build_drop_rule("198.18.0.1"));
    assert_eq!(client.get_json("/v1/history")["entries"], json!([]));

    fs::remove_file(path).unwrap();
    wait_until("the history has the mark", || {
        client
            .get_json("/v1/history")
            .to_string()
            .contains("could not be written")
    });
}
