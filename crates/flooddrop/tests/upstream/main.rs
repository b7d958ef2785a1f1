//! A site behind a 50 Mbit/s link, with a flood of 4 times that, in network namespaces.
//! `.ci/upstream` runs these tests as root.
//!
//! ```text
//! internet -> edge router (GoBGP, nftables) -> 50 Mbit/s -> site router, replica -> 6 servers
//! ```

mod edge_router;
mod traffic;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use flooddrop_config::AgentSettings;
use flooddrop_core::Policy;
use flooddrop_testbed::kernel::{KernelFleet, TestNetwork};
use serde_json::Value;

use self::edge_router::{EdgeRouter, LINK_BPS};
use self::traffic::{Uploads, send_flood};

const SERVER_COUNT: u8 = 6;
/// The time in which the site learns its baseline, and the goodput without a flood is measured.
const WARM_UP_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct TrialReport {
    /// The goodput over the whole flood, as a share of that before it.
    goodput_share: f64,
    /// From the flood's first packet until the site has a rule.
    rule_delay: Duration,
    /// From the flood's first packet until the router's BGP table has a route.
    route_delay: Duration,
    /// From the flood's last packet until that table is empty.
    withdrawal_delay: Duration,
}

#[track_caller]
fn wait_until(description: &str, is_satisfied: impl FnMut() -> bool) {
    flooddrop_testbed::wait_until(description, is_satisfied).unwrap();
}

/// Starts a site whose only threshold within reach is the one that `uplink_bps` implies. Its rules
/// expire after 4 s, unless the routes' counters renew them.
fn start_site(has_peer: bool) -> (KernelFleet, EdgeRouter) {
    let network = Arc::new(TestNetwork::create(SERVER_COUNT).unwrap());
    let router = EdgeRouter::start(&network);
    let settings = AgentSettings {
        sample_rate: NonZeroU32::new(4).unwrap(),
        uplink_bps: Some(LINK_BPS),
        bgp_peers: has_peer.then(EdgeRouter::build_peer).into_iter().collect(),
        ..AgentSettings::default()
    };
    let policy = Policy {
        rule_ttl: Duration::from_secs(4),
        ..Policy::default()
    };
    let executable = env!("CARGO_BIN_EXE_flooddrop").as_ref();
    (
        KernelFleet::start_in(network, executable, &settings, policy).unwrap(),
        router,
    )
}

fn get_json(fleet: &KernelFleet, server: usize, path: &str) -> Value {
    fleet.send_request(server, "GET", path, "").unwrap()
}

/// Returns the index of each server that has an established session.
fn list_speakers(fleet: &KernelFleet, server: usize) -> Vec<usize> {
    let reply = get_json(fleet, server, "/v1/upstream");
    let sessions = reply["sessions"].as_array().unwrap().iter();
    (sessions.filter(|session| session["state"] == "established"))
        .map(|session| {
            session["name"].as_str().unwrap()["server".len()..]
                .parse()
                .unwrap()
        })
        .collect()
}

/// Kills two of the three speakers a quarter into the flood, and the log at its middle.
fn run_trial(flood_duration: Duration) -> TrialReport {
    let (mut fleet, router) = start_site(true);
    wait_until("three servers have a session", || {
        list_speakers(&fleet, 0).len() == 3
    });
    let speakers = list_speakers(&fleet, 0);
    let uploads = Uploads::start(
        &fleet.network,
        &router.internet,
        2 * WARM_UP_DURATION + flood_duration,
    );
    sleep(Duration::from_secs(1));
    let normal_bps = uploads.measure_goodput(|| sleep(WARM_UP_DURATION));
    let (start_time, start_wall_time) = (Instant::now(), SystemTime::now());
    let flood_bps = uploads.measure_goodput(|| {
        std::thread::scope(|scope| {
            scope.spawn(|| send_flood(&router.internet, 4 * LINK_BPS, flood_duration));
            sleep(flood_duration / 4);
            speakers[..2]
                .iter()
                .for_each(|server| fleet.kill_node(*server));
            sleep(flood_duration / 4);
            fleet.kill_node(SERVER_COUNT.into());
            sleep(flood_duration * 2 / 5);
            assert_eq!(list_speakers(&fleet, speakers[2]).len(), 3);
            let status = get_json(&fleet, speakers[2], "/v1/status");
            assert!(
                status["log_connected"] == false && status["attack_count"] != 0,
                "{status}"
            );
        });
    });
    let end_time = Instant::now();
    wait_until("the route has ended", || router.list_changes().len() >= 2);
    let changes = router.list_changes();
    let [(announcement_time, announced), (withdrawal_time, remaining)] = &changes[..] else {
        panic!("the routes flapped: {changes:#?}");
    };
    assert!(
        remaining.is_empty() && *withdrawal_time > end_time,
        "the routes changed during the flood: {changes:#?}"
    );
    let page = get_json(&fleet, speakers[2], "/v1/events?after=0");
    let mut rules = page["events"]
        .as_array()
        .unwrap()
        .iter()
        .map(|event| &event["rule"]);
    let rule_unix_ms =
        rules.find(|rule| rule["scope"] == "local").unwrap()["created_at_unix_ms"].as_u64();
    let rule_time = UNIX_EPOCH + Duration::from_millis(rule_unix_ms.unwrap());
    let report = TrialReport {
        rule_delay: rule_time.duration_since(start_wall_time).unwrap(),
        goodput_share: flood_bps / normal_bps,
        route_delay: *announcement_time - start_time,
        withdrawal_delay: *withdrawal_time - end_time,
    };
    println!(
        "{announced:?}\n{normal_bps:.0} bit/s before and {flood_bps:.0} bit/s during the flood: {report:?}"
    );
    assert!(report.rule_delay < report.route_delay);
    report
}

/// Its limits are P4's, which hold on a busy machine too.
#[test]
#[ignore = "needs root and GoBGP"]
fn short_flood_is_limited_upstream_through_the_loss_of_speakers_and_the_log() {
    let report = run_trial(Duration::from_secs(14));
    assert!(report.goodput_share > 0.7 && report.route_delay < Duration::from_secs(3));
    assert!(report.withdrawal_delay < Duration::from_secs(15));
}

#[test]
#[ignore = "needs root, GoBGP and an idle machine"]
fn full_length_flood_meets_the_targets() {
    let report = run_trial(Duration::from_mins(1));
    assert!(report.goodput_share >= 0.95 && report.route_delay <= Duration::from_millis(500));
    assert!(report.withdrawal_delay <= Duration::from_secs(15));
}

#[test]
#[ignore = "needs root and GoBGP"]
fn short_flood_without_a_peer_takes_the_goodput_and_raises_an_alert() {
    let (fleet, router) = start_site(false);
    let flood_duration = Duration::from_secs(5);
    let uploads = Uploads::start(
        &fleet.network,
        &router.internet,
        2 * WARM_UP_DURATION + flood_duration,
    );
    let normal_bps = uploads.measure_goodput(|| sleep(WARM_UP_DURATION));
    let flood_bps =
        uploads.measure_goodput(|| send_flood(&router.internet, 4 * LINK_BPS, flood_duration));
    let status = get_json(&fleet, 0, "/v1/status");
    println!("{normal_bps:.0} bit/s before and {flood_bps:.0} bit/s during the flood");
    assert!(flood_bps < normal_bps / 2.0 && router.list_changes().is_empty());
    assert!(
        status["alerts"].to_string().contains("uplink_full") && status["local_rule_count"] != 0,
        "{status}"
    );
}
