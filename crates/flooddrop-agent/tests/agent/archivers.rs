//! The history of a site in which only some servers record a large change.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::client::{build_drop_rule, wait_until};
use crate::fleet::TestFleet;
use crate::past_verdicts::{explain_at, mark_time};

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

fn build_rules(first_index: u32) -> Vec<Value> {
    let build_rule =
        |index| json!({"action": "drop", "match": {"src_addr": build_address(index).to_string()}});
    (first_index..first_index + RULE_COUNT)
        .map(build_rule)
        .collect()
}

/// Replaces a feed until the site's non-archivers omit changes. Returns the first unused index.
fn cause_omissions(fleet: &TestFleet) -> u32 {
    let server_count = fleet.configs.len();
    // The API thread learns of the members within a second, and until then records everything.
    let mut first_index = 0;
    wait_until("the servers omit changes", || {
        let body = json!({"rules": build_rules(first_index)});
        first_index += RULE_COUNT;
        (fleet.create_client(0))
            .send_request("PUT", "/v1/feeds/blocklist", &body)
            .expect_status(200);
        let omitting = (0..server_count).filter(|index| has_omitted_changes(fleet, *index));
        omitting.count() >= server_count - (server_count / 3 + 1)
    });
    first_index
}

/// Imports a long list through agent `indexes[0]`, and waits for all of `indexes` to enforce it.
/// Returns the destination of its last rule.
fn import_list(fleet: &TestFleet, indexes: &[usize], first_index: u32) -> Ipv4Addr {
    let address = "198.18.0.1";
    let mut rules = build_rules(first_index);
    rules.push(build_drop_rule(address));
    (fleet.create_client(indexes[0]))
        .send_request("POST", "/v1/rules/import", &json!({"rules": rules}))
        .expect_status(201);
    for index in indexes {
        wait_until("the server has the import", || {
            fleet.create_client(*index).drops_destination(address)
        });
    }
    address.parse().unwrap()
}

/// Returns the servers that have omitted changes, and the archivers.
fn partition_servers(fleet: &TestFleet) -> (Vec<usize>, Vec<usize>) {
    (0..fleet.configs.len()).partition(|index| has_omitted_changes(fleet, *index))
}

fn restart_and_join(fleet: &mut TestFleet, index: usize) {
    fleet.restart_agent(index);
    wait_until("the server is ready", || {
        fleet.create_client(index).get_json("/v1/status")["ready"] == true
    });
}

#[test]
fn archiver_with_an_empty_disk_neither_hides_another_nor_claims_completeness() {
    let mut fleet = TestFleet::start_sites(&[6]);
    let first_index = cause_omissions(&fleet);
    let address = import_list(&fleet, &[0, 1, 2, 3, 4, 5], first_index);
    let (others, archivers) = partition_servers(&fleet);
    // A restart discards the omitted changes in memory.
    for index in &others {
        restart_and_join(&mut fleet, *index);
    }
    for (position, archiver) in archivers.iter().enumerate() {
        fleet.stop_agent(*archiver);
        let history = fleet.configs[*archiver].node.data_directory.join("history");
        std::fs::remove_dir_all(history).unwrap();
        restart_and_join(&mut fleet, *archiver);
        let is_lost = position + 1 == archivers.len();
        let expected = (usize::from(!is_lost), json!(is_lost));
        // An archiver that has just started may be absent from the members for a second.
        let start = Instant::now();
        wait_until("the search has the expected result", || {
            let result = search_address(&fleet, others[0], address);
            assert_ne!(result, (0, json!(false)), "{position}");
            result == expected && start.elapsed() > Duration::from_secs(2)
        });
    }
}

#[test]
fn archiver_that_was_down_during_heavy_churn_passes_searches_on() {
    let mut fleet = TestFleet::start_sites(&[SERVER_COUNT]);
    let first_index = cause_omissions(&fleet);
    let (others, archivers) = partition_servers(&fleet);
    fleet.stop_agent(archivers[0]);
    let running = [archivers[1], others[0]];
    let address = import_list(&fleet, &running, first_index);
    // A restarted agent has no batches to replay, so the returning archiver gets a snapshot.
    for index in running {
        restart_and_join(&mut fleet, index);
    }
    fleet.stop_replica();
    restart_and_join(&mut fleet, archivers[0]);
    wait_until("the other archiver answers", || {
        search_address(&fleet, archivers[0], address) == (1, json!(false))
    });
    fleet.stop_agent(archivers[1]);
    assert_eq!(search_address(&fleet, others[0], address), (0, json!(true)));
}

#[test]
fn server_that_has_missed_one_change_does_not_claim_completeness() {
    let mut fleet = TestFleet::start_sites(&[2]);
    let add_rule = |fleet: &TestFleet, address: &str| {
        (fleet.create_client(0))
            .send_request("POST", "/v1/rules", &build_drop_rule(address))
            .expect_status(201);
        address.parse::<Ipv4Addr>().unwrap()
    };
    let wait_for_rule = |fleet: &TestFleet, index, address: Ipv4Addr| {
        wait_until("the server has the rule", || {
            (fleet.create_client(index)).drops_destination(&address.to_string())
        });
    };
    let recorded = add_rule(&fleet, "198.18.0.1");
    wait_for_rule(&fleet, 1, recorded);
    fleet.stop_agent(1);
    let missed = add_rule(&fleet, "198.18.0.2");
    wait_for_rule(&fleet, 0, missed);
    // A restarted agent has no batches to replay, so the other one gets a snapshot.
    restart_and_join(&mut fleet, 0);
    fleet.stop_replica();
    restart_and_join(&mut fleet, 1);
    wait_for_rule(&fleet, 1, missed);
    wait_until("the other server answers", || {
        search_address(&fleet, 1, missed) == (1, json!(false))
    });
    fleet.stop_agent(0);
    assert_eq!(search_address(&fleet, 1, missed), (0, json!(true)));
    fleet.restart_agent(1);
    wait_until("the gap outlasts a restart", || {
        search_address(&fleet, 1, missed) == (0, json!(true))
    });
}

#[test]
fn every_server_finds_the_changes_that_only_archivers_record() {
    let mut fleet = TestFleet::start_sites(&[SERVER_COUNT]);
    let client = fleet.create_client(0);
    let mut rules = build_rules(cause_omissions(&fleet));
    let [allowed, dropped] = ["192.0.2.1", "198.18.0.1"].map(|it| it.parse::<Ipv4Addr>().unwrap());
    rules.push(json!({"action": "allow", "match": {"src_addr": allowed.to_string()}}));
    rules.push(build_drop_rule(&dropped.to_string()));
    (client.send_request("POST", "/v1/rules/import", &json!({"rules": rules}))).expect_status(201);
    for index in 0..SERVER_COUNT {
        wait_until("the server has the import", || {
            (fleet.create_client(index)).drops_destination(&dropped.to_string())
        });
        assert_eq!(search_address(&fleet, index, dropped), (1, json!(false)));
    }
    let (others, archivers) = partition_servers(&fleet);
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

#[test]
fn server_that_passes_searches_on_still_finds_its_own_override() {
    let fleet = TestFleet::start_sites(&[SERVER_COUNT]);
    cause_omissions(&fleet);
    let index = partition_servers(&fleet).0[0];
    let client = fleet.create_client(index);
    (client.send_request("PUT", "/v1/overrides/server/all", &Value::Null)).expect_status(200);
    let name = &fleet.configs[index].node.name;
    let expected = format!("set the server override of all on {name}");
    wait_until("an archiver's answer has the override", || {
        let page = client.get_json("/v1/history");
        let mut entries = page["entries"].as_array().unwrap().iter();
        entries.any(|entry| entry["message"] == expected)
    });
}

#[test]
fn past_verdict_of_a_server_that_omitted_the_rule_comes_from_an_archiver() {
    let mut fleet = TestFleet::start_sites(&[SERVER_COUNT]);
    let first_index = cause_omissions(&fleet);
    let index = partition_servers(&fleet).0[0];
    let packet = json!({"src_addr": build_address(first_index - 1)});
    let wait_for_verdict = |expected: &str| {
        wait_until(expected, || {
            (0..SERVER_COUNT)
                .all(|it| fleet.create_client(it).explain_packet(&packet)["verdict"] == expected)
        });
    };
    wait_for_verdict("drop");
    let (client, unix_ms) = (fleet.create_client(index), mark_time());
    (client.send_request("DELETE", "/v1/feeds/blocklist", "")).expect_status(200);
    wait_for_verdict("pass");
    restart_and_join(&mut fleet, index);
    let mut answer = Value::Null;
    // The API thread learns of the members within a second, and until then warns.
    wait_until("the answer has no warning", || {
        answer = explain_at(&fleet.create_client(index), &packet, unix_ms);
        answer["warnings"] == json!([])
    });
    assert_eq!(answer["verdict"], "drop");
}

#[test]
fn server_with_a_corrupt_segment_asks_its_peer_or_warns() {
    let mut fleet = TestFleet::start_sites(&[2]);
    let (client, address) = (fleet.create_client(0), Ipv4Addr::new(198, 18, 0, 1));
    let path = client.create_rule(&build_drop_rule(&address.to_string()));
    wait_until("the peer has the rule", || {
        (fleet.create_client(1)).drops_destination(&address.to_string())
    });
    let (packet, unix_ms) = (json!({"dst_addr": address}), mark_time());
    client.send_request("DELETE", &path, "").expect_status(200);
    fleet.stop_agent(0);
    let directory = fleet.configs[0]
        .node
        .data_directory
        .join("history/operator");
    for entry in std::fs::read_dir(directory).unwrap() {
        std::fs::write(entry.unwrap().path(), "corrupt").unwrap();
    }
    restart_and_join(&mut fleet, 0);
    let explain_packet = |fleet: &TestFleet| explain_at(&fleet.create_client(0), &packet, unix_ms);
    wait_until("the peer answers", || {
        let answer = explain_packet(&fleet);
        let has_warning = answer["warnings"] != json!([]);
        assert!(has_warning || answer["verdict"] == "drop", "{answer}");
        !has_warning && search_address(&fleet, 0, address).0 == 2
    });
    fleet.stop_agent(1);
    assert_ne!(explain_packet(&fleet)["warnings"], json!([]));
    assert_eq!(search_address(&fleet, 0, address), (0, json!(true)));
}

/// A snapshot's entry lists no rules, so one that came with a snapshot is known only from its end.
#[test]
#[should_panic(expected = "the verdict is wrong with no warning")]
fn known_bug_past_verdict_has_a_rule_that_came_and_ended_with_snapshots() {
    let mut fleet = TestFleet::start_sites(&[2]);
    let address = "198.18.0.1";
    let wait_for_verdict = |fleet: &TestFleet, expected: bool| {
        wait_until("the server has the change", || {
            let client = fleet.create_client(1);
            client.get_json("/v1/status")["ready"] == true
                && client.drops_destination(address) == expected
        });
    };
    fleet.stop_agent(1);
    std::fs::remove_dir_all(&fleet.configs[1].node.data_directory).unwrap();
    let path = (fleet.create_client(0)).create_rule(&build_drop_rule(address));
    // A restarted agent has no batches to replay, so the other one gets a snapshot.
    restart_and_join(&mut fleet, 0);
    fleet.stop_replica();
    restart_and_join(&mut fleet, 1);
    wait_for_verdict(&fleet, true);
    fleet.start_replica();
    let unix_ms = mark_time();
    (fleet.create_client(1)).create_rule(&build_drop_rule("198.18.0.2"));
    let explain_packet = |fleet: &TestFleet| {
        let answer = explain_at(
            &fleet.create_client(1),
            &json!({"dst_addr": address}),
            unix_ms,
        );
        json!([answer["verdict"], answer["warnings"]])
    };
    assert_eq!(explain_packet(&fleet), json!(["drop", []]));
    fleet.stop_agent(1);
    (fleet.create_client(0))
        .send_request("DELETE", &path, "")
        .expect_status(200);
    restart_and_join(&mut fleet, 0);
    fleet.stop_replica();
    restart_and_join(&mut fleet, 1);
    wait_for_verdict(&fleet, false);
    let answer = explain_packet(&fleet);
    assert_ne!(
        answer,
        json!(["pass", []]),
        "the verdict is wrong with no warning"
    );
}
