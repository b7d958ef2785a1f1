//! An attack's status and totals follow what happens to its packets.

use std::sync::Arc;

use flooddrop_agent::{Agent, DataPlane, Filter};
use flooddrop_filter::LossCounter;
use serde_json::{Value, json};

use crate::client::{Client, wait_until};
use crate::fleet::TestFleet;
use crate::floods::start_flood;

fn set_mode(client: &Client, mode: &str) {
    let mut policy = client.get_json("/v1/policy");
    policy["mode"] = mode.into();
    (client.send_request("PUT", "/v1/policy", &policy.to_string())).expect_status(200);
}

fn wait_for_attack(
    client: &Client,
    description: &str,
    is_reached: impl Fn(&Value) -> bool,
) -> Value {
    let mut attack = Value::Null;
    wait_until(description, || {
        attack = client.get_json("/v1/attacks")["attacks"][0].clone();
        is_reached(&attack)
    });
    attack
}

fn wait_for_end(client: &Client) -> Value {
    wait_for_attack(client, "the attack has ended", |it| it["active"] == false)
}

#[test]
fn flood_that_is_dropped_only_at_its_end_is_recorded_as_observed() {
    let fleet = TestFleet::start_sites(&[2]);
    let clients = [0, 1].map(|index| fleet.create_client(index));
    let client = &clients[0];
    set_mode(client, "observe");
    let flood_guard = start_flood(&fleet);
    wait_for_attack(client, "the flood has passed for 8 s", |attack| {
        attack["duration_ms"].as_u64() > Some(8000)
    });
    set_mode(client, "enforce");
    wait_for_attack(client, "it is dropped", |it| it["status"] == "mitigated");
    drop(flood_guard);
    for attack in clients.each_ref().map(wait_for_end) {
        assert_eq!(attack["status"], "observed", "{attack}");
        let status = client.get_json("/v1/status");
        for (key, expected) in [
            ("passed_packets", &status["packets_passed"]),
            ("observed_packets", &status["packets_passed"]),
        ] {
            let ratio = attack[key].as_f64().unwrap() / expected.as_f64().unwrap();
            assert!(
                (0.7..1.2).contains(&ratio),
                "{key} is {ratio} of {expected}"
            );
        }
    }
    wait_until("the history has the same status", || {
        let entry = client.get_json("/v1/history?category=attack")["entries"][0].clone();
        entry["type"] == "attack_ended" && entry["attack"]["status"] == "observed"
    });
}

#[test]
fn allowlisted_flood_is_not_recorded_as_mitigated() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let _flood_guard = start_flood(&fleet);
    wait_for_attack(&client, "it is dropped", |it| it["status"] == "mitigated");
    client.create_rule(&json!({"action": "allow", "match": {"dst_addr": "198.18.0.1"}}));
    assert_eq!(wait_for_end(&client)["status"], "allowlisted");
}

#[test]
fn dropped_flood_is_recorded_as_mitigated_and_counts_for_its_global_rule() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let flood_guard = start_flood(&fleet);
    wait_for_attack(&client, "it has been dropped for 4 s", |attack| {
        attack["duration_ms"].as_u64() > Some(4000)
    });
    drop(flood_guard);
    let attack = wait_for_end(&client);
    assert_eq!(attack["status"], "mitigated", "{attack}");
    let listed = &client.get_json("/v1/rules?origin=automatic&group=true")["rules"][0];
    assert!(listed["copy_id"].is_string() && listed["counters"]["packets"] != 0);
    let shown = client.get_json(&format!("/v1/rules/{}", listed["id"].as_str().unwrap()));
    assert_eq!(shown["counters"], listed["counters"]);
}

/// Loses one packet for each that reaches its filter.
#[derive(Default)]
struct LossyDataPlane(Filter);

impl DataPlane for LossyDataPlane {
    fn get_filter(&self) -> &Filter {
        &self.0
    }

    fn get_loss_counter(&self) -> LossCounter {
        let totals = self.get_totals();
        LossCounter {
            packets: totals.passed.packets + totals.dropped.packets,
            ..LossCounter::default()
        }
    }
}

/// Floods the fleet's only agent for 5 s, and returns the record of the ended attack.
fn record_saturated_attack(fleet: &TestFleet) -> Value {
    let client = fleet.create_client(0);
    let flood_guard = start_flood(fleet);
    wait_for_attack(&client, "the site is saturated after 5 s", |attack| {
        attack["status"] == "saturated" && attack["duration_ms"].as_u64() > Some(5000)
    });
    assert_eq!(client.read_metric("flooddrop_unmitigated_attacks"), 1);
    drop(flood_guard);
    let attack = wait_for_end(&client);
    assert_eq!(attack["status"], "saturated", "{attack}");
    attack
}

#[test]
fn dropped_flood_is_saturated_if_half_of_it_is_lost_before_the_filter() {
    let mut fleet = TestFleet::start_sites(&[1]);
    fleet.stop_agent(0);
    let data_plane = Arc::new(LossyDataPlane::default());
    let agent = Agent::start_with_data_plane(fleet.configs[0].clone(), |_| Ok(data_plane.clone()));
    fleet.agents[0] = Some(agent.unwrap());
    let attack = record_saturated_attack(&fleet);
    let expected = json!(data_plane.get_loss_counter().packets);
    let ratio = attack["lost_packets"].as_f64().unwrap() / expected.as_f64().unwrap();
    assert!(
        (0.5..1.5).contains(&ratio),
        "lost_packets is {ratio} of {expected}"
    );
}

/// Reports four fifths of the packets that pass its rules as shed.
#[derive(Default)]
struct SheddingDataPlane(Filter);

impl DataPlane for SheddingDataPlane {
    fn get_filter(&self) -> &Filter {
        &self.0
    }

    fn get_shed_packet_count(&self) -> u64 {
        self.get_totals().passed.packets * 4 / 5
    }
}

fn start_shedding_fleet() -> TestFleet {
    let mut fleet = TestFleet::start_sites(&[1]);
    fleet.stop_agent(0);
    let data_plane = Arc::new(SheddingDataPlane::default());
    let agent = Agent::start_with_data_plane(fleet.configs[0].clone(), |_| Ok(data_plane.clone()));
    fleet.agents[0] = Some(agent.unwrap());
    fleet
}

#[test]
fn shed_flood_below_the_threshold_gets_a_rule() {
    let fleet = start_shedding_fleet();
    let client = fleet.create_client(0);
    let mut policy = client.get_json("/v1/policy");
    policy["threshold_pps"] = 1_000_000_000.into();
    (client.send_request("PUT", "/v1/policy", &policy.to_string())).expect_status(200);
    let _flood_guard = start_flood(&fleet);
    wait_for_attack(&client, "it is dropped", |it| it["status"] == "mitigated");
    let rule = &client.get_json("/v1/rules?origin=automatic")["rules"][0];
    assert!(
        rule["author"]["reason"]
            .as_str()
            .is_some_and(|reason| reason.starts_with("saturation")),
        "{rule}"
    );
}

#[test]
fn shed_packets_are_in_the_attack_the_status_the_metrics_and_an_alert() {
    let fleet = start_shedding_fleet();
    let client = fleet.create_client(0);
    // It keeps the flood from being dropped.
    set_mode(&client, "observe");
    let flood_guard = start_flood(&fleet);
    wait_for_attack(&client, "the flood has passed for 5 s", |attack| {
        attack["duration_ms"].as_u64() > Some(5000)
    });
    drop(flood_guard);
    let (attack, status) = (wait_for_end(&client), client.get_json("/v1/status"));
    let expected = &status["packets_shed"];
    let ratio = attack["shed_packets"].as_f64().unwrap() / expected.as_f64().unwrap();
    assert!(
        (0.5..1.5).contains(&ratio),
        "shed_packets is {ratio} of {expected}"
    );
    assert_eq!(
        *expected,
        client.read_metric("flooddrop_shed_packets_total")
    );
    let alerts = status["alerts"].to_string();
    assert!(
        alerts.contains("load_shedding") && !alerts.contains("receive_loss"),
        "{alerts}"
    );
}

#[test]
fn dropped_flood_is_saturated_if_it_fills_the_uplink() {
    let mut fleet = TestFleet::provision_sites(&[1]);
    fleet.configs[0].agent.uplink_bps = Some(1_000_000_000);
    let attack = record_saturated_attack(&fleet.start_nodes());
    let reason = attack["status_reason"].as_str().unwrap();
    assert!(reason.contains("uplink was full"), "{reason}");
}

#[test]
#[should_panic(expected = "the suppressed attack has ended")]
fn known_bug_suppressed_attack_continues_after_a_restart_of_its_site() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let flood_guard = start_flood(&fleet);
    let attack = wait_for_attack(&client, "it has been dropped for 2 s", |attack| {
        attack["duration_ms"].as_u64() > Some(2000)
    });
    let rule = &client.get_json("/v1/rules?scope=local")["rules"][0];
    let rule_path = format!("/v1/rules/{}", rule["id"].as_str().unwrap());
    (client.send_request("DELETE", &rule_path, "")).expect_status(200);
    wait_for_attack(&client, "it passes", |it| it["status"] == "suppressed");
    drop(flood_guard);
    fleet.stop_agent(0);
    fleet.restart_agent(0);
    let _flood_guard = start_flood(&fleet);
    let later = wait_for_attack(&client, "it has ended or lasted 15 s", |attack| {
        attack["active"] == false || attack["duration_ms"].as_u64() > Some(15_000)
    });
    assert_eq!(later["id"], attack["id"]);
    assert_eq!(later["active"], true, "the suppressed attack has ended");
}
