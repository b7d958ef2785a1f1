//! Floods that reach every site. Each victim is in a prefix of its own, so no earlier rule covers it.

use std::net::Ipv4Addr;

use rand::rngs::SmallRng;
use serde_json::json;

use super::{Scenario, kill_nodes, record_log_outage, sleep_past_drop_deadline};
use crate::checkers::SUPPRESSION_MS;
use crate::fleet::{Fleet, SITE_COUNT, sleep_ms};
use crate::record::Disk;
use crate::traffic::{FLOOD_PPS, IPV6_VICTIM};
use crate::workload::start_custom_flood;
use crate::writer::{withdraw_automatic_rule, withdraw_selected_rule};

pub(crate) const SCENARIOS: &[Scenario] = &[
    |fleet, replicas, _| {
        flood_without_majority(fleet, replicas, Ipv4Addr::new(198, 51, 100, 1), UNEVEN_PPS);
    },
    |fleet, _, random| {
        withdraw_during_flood(
            fleet,
            IPV6_VICTIM,
            [FLOOD_PPS, FLOOD_PPS, MINIMUM_PPS],
            random,
        );
    },
    lower_fleet_threshold,
    |fleet, replicas, _| {
        flood_without_majority(
            fleet,
            replicas,
            Ipv4Addr::new(203, 0, 113, 129),
            SPREAD_OUT_PPS,
        );
    },
    |fleet, _, random| {
        withdraw_during_flood(fleet, Ipv4Addr::new(192, 0, 2, 129), SPREAD_OUT_PPS, random);
    },
    withdraw_prefix_rule,
];

/// 5% of the default threshold, which is the lowest rate at which a site must import a match.
const MINIMUM_PPS: u32 = 50_000;
/// Only the first site is above its threshold, and the total is below the fleet's default.
const UNEVEN_PPS: [u32; SITE_COUNT] = [FLOOD_PPS, MINIMUM_PPS, MINIMUM_PPS];
/// Half of each site's threshold.
const SPREAD_OUT_PPS: [u32; SITE_COUNT] = [150_000; SITE_COUNT];
/// Below the total of [`SPREAD_OUT_PPS`], and above that of any two sites.
const FLEET_THRESHOLD_PPS: u32 = 400_000;

fn lower_fleet_threshold(fleet: &Fleet, _: &[usize], _: &mut SmallRng) {
    let mut policy = fleet.retry_request("GET", "/v1/policy", None);
    policy["fleet_threshold_pps"] = json!(FLEET_THRESHOLD_PPS);
    fleet.retry_request("PUT", "/v1/policy", Some(&policy));
    sleep_past_drop_deadline();
}

fn flood_without_majority(
    fleet: &Fleet,
    replicas: &[usize],
    victim: Ipv4Addr,
    site_pps: [u32; SITE_COUNT],
) {
    record_log_outage(fleet, || {
        kill_nodes(fleet, &replicas[..3], Disk::Intact, || {
            start_custom_flood(fleet, victim, 0, &site_pps);
            sleep_past_drop_deadline();
        });
    });
}

/// The flood outlasts the suppression, during which no site may derive or import its rule again.
fn withdraw_during_flood(
    fleet: &Fleet,
    victim: Ipv4Addr,
    site_pps: [u32; SITE_COUNT],
    random: &mut SmallRng,
) {
    let flood = start_custom_flood(fleet, victim, 0, &site_pps);
    sleep_past_drop_deadline();
    withdraw_automatic_rule(fleet, &flood, random);
    wait_for_suppression(fleet, victim);
}

/// The same for carpet bombing, whose rule has a prefix or a range.
fn withdraw_prefix_rule(fleet: &Fleet, _: &[usize], random: &mut SmallRng) {
    let [others @ .., flood]: [_; 32] = std::array::from_fn(|index| {
        let victim = Ipv4Addr::new(198, 19, 66, index.try_into().unwrap());
        start_custom_flood(fleet, victim, 0, &SPREAD_OUT_PPS[..1])
    });
    sleep_past_drop_deadline();
    withdraw_selected_rule(fleet, &flood, random, |rule| {
        // This flood is NTP reflection. A wide rule for another victim's SYN flood may cover its address.
        rule.addresses.protocol.as_deref() != Some("tcp")
            && rule.get_destination().is_none()
            && rule.covers_destination(flood.victim)
    });
    wait_for_suppression(fleet, flood.victim);
    // A write names one victim, so the checkers follow only that one.
    fleet
        .lock_record()
        .floods
        .retain(|recorded| others.iter().all(|other| other.victim != recorded.victim));
}

/// Expects a saved withdrawal for `victim`, and waits until its suppression has ended.
fn wait_for_suppression(fleet: &Fleet, victim: Ipv4Addr) {
    let is_withdrawn = fleet
        .lock_record()
        .list_saved_writes()
        .any(|(write, _)| write.source == victim);
    fleet.expect_condition(is_withdrawn, &format!("the rule for {victim} is withdrawn"));
    sleep_ms(SUPPRESSION_MS);
}
