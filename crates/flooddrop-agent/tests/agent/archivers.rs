//! The history of a site in which only some servers record a large change.

use std::net::Ipv4Addr;

use serde_json::{Value, json};

use crate::client::{build_drop_rule, wait_until};
use crate::fleet::TestFleet;

const SERVER_COUNT: usize = 3;
/// Twice the burst that every server records.
const RULE_COUNT: u32 = 20_000;

fn build_address(index: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x6440_0000 + index)
}

fn has_omitted_changes(fleet: &TestFleet, index: usize) -> bool {
    let data_directory = &fleet.configs[index].node.data_directory;
    data_directory.join("history/omissions").exists()
}

/// Returns the number of entries for `address` at agent `index`, and the page's `has_omissions`.
fn search_address(fleet: &TestFleet, index: usize, address: Ipv4Addr) -> (usize, Value) {
    let path = format!("/v1/history?category=operator&address={address}");
    let mut page = fleet.create_client(index).get_json(&path);
    let entry_count = page["entries"].as_array().unwrap().len();
    (entry_count, page["has_omissions"].take())
}

#[test]
fn every_server_finds_the_changes_that_only_archivers_record() {
    let mut fleet = TestFleet::start_sites(&[SERVER_COUNT]);
    let client = fleet.create_client(0);
    let build_rule =
        |index| json!({"action": "drop", "match": {"src_addr": build_address(index).to_string()}});
    // The API thread learns of the members within a second, and until then records everything.
    let mut first_index = 0;
    wait_until("a server omits changes", || {
        let rules: Vec<_> = (first_index..first_index + RULE_COUNT)
            .map(build_rule)
            .collect();
        first_index += RULE_COUNT;
        let body = json!({"rules": rules});
        (client.send_request("PUT", "/v1/feeds/blocklist", &body)).expect_status(200);
        (0..SERVER_COUNT).any(|index| has_omitted_changes(&fleet, index))
    });
    let [allowed, dropped] = ["192.0.2.1", "198.18.0.1"].map(|it| it.parse::<Ipv4Addr>().unwrap());
    let mut rules: Vec<_> = (first_index..first_index + RULE_COUNT)
        .map(build_rule)
        .collect();
    rules.push(json!({"action": "allow", "match": {"src_addr": allowed.to_string()}}));
    rules.push(build_drop_rule(&dropped.to_string()));
    (client.send_request("POST", "/v1/rules/import", &json!({"rules": rules}))).expect_status(201);
    for index in 0..SERVER_COUNT {
        wait_until("the server has the import", || {
            (fleet.create_client(index)).drops_destination(&dropped.to_string())
        });
        assert_eq!(search_address(&fleet, index, dropped), (1, json!(false)));
    }
    let (others, archivers): (Vec<_>, Vec<_>) =
        (0..SERVER_COUNT).partition(|index| has_omitted_changes(&fleet, *index));
    let ([other], [first_archiver, second_archiver]) = (&others[..], &archivers[..]) else {
        panic!("the archivers are {archivers:?}");
    };

    fleet.stop_agent(*first_archiver);
    let client = fleet.create_client(*other);
    let first_page = client.get_json("/v1/history?category=operator&limit=3");
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let second_page = client.get_json(&format!(
        "/v1/history?category=operator&limit=3&cursor={cursor}"
    ));
    let get_revision = |entry: &Value| entry["revision"].as_u64().unwrap();
    assert_eq!(
        get_revision(&first_page["entries"][2]),
        get_revision(&second_page["entries"][0]) + 1
    );
    assert_eq!(second_page["has_omissions"], false);

    // Alone, it has the latest changes in memory, and the allowlist's on its disk.
    fleet.stop_agent(*second_archiver);
    assert_eq!(search_address(&fleet, *other, dropped), (1, json!(true)));
    fleet.restart_agent(*other);
    assert_eq!(search_address(&fleet, *other, dropped), (0, json!(true)));
    assert_eq!(search_address(&fleet, *other, allowed), (1, json!(true)));
    fleet.restart_agent(*first_archiver);
    wait_until("the archiver answers again", || {
        search_address(&fleet, *other, dropped) == (1, json!(false))
    });
}
