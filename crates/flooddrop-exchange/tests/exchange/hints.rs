//! Who sends a hint, and which ones a receiver takes.

use std::cell::Cell;

use flooddrop_core::{MonotonicTime, PeerIdentity, Role, ServerId, SiteId};
use flooddrop_detect::Finding;
use flooddrop_exchange::{FleetExchange, FleetLayout, OutgoingHint};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fleet::{build_endpoint, build_suspect, build_victim};

const SITE_COUNT: u16 = 300;
const NOW: MonotonicTime = MonotonicTime::from_millis(1000);
const LOG_TIME_MS: u64 = 1_000_000;

/// Returns the server `local` of site 0, whose `member_count` servers share the delegates' roles.
fn start_server(local: u32, member_count: u32) -> FleetExchange {
    let endpoints: Vec<_> = (0..SITE_COUNT).map(build_endpoint).collect();
    let layout = FleetLayout::new([endpoints.clone()]).with_hint_receivers(endpoints);
    let mut exchange = FleetExchange::new(&layout, MonotonicTime::ZERO);
    exchange.handle_round(
        NOW,
        ServerId(local),
        (0..member_count).map(ServerId).collect(),
    );
    exchange
}

fn build_hint(sender: &mut FleetExchange, finding: Finding) -> Option<OutgoingHint> {
    sender.build_hint(NOW, LOG_TIME_MS, SiteId(0), &[finding])
}

fn build_body(victim_index: u32, min_length: u32) -> Vec<u8> {
    let finding = build_suspect(victim_index, 123, min_length, true);
    build_hint(&mut start_server(0, 1), finding).unwrap().body
}

#[test]
fn delegates_send_a_new_rule_once_to_each_other_site() {
    let mut ports = Vec::new();
    for local in 0..5 {
        let sender = &mut start_server(local, 5);
        assert_eq!(build_hint(sender, build_suspect(1, 123, 400, false)), None);
        let hint = build_hint(sender, build_suspect(1, 123, 400, true)).unwrap();
        ports.extend(hint.destinations.iter().map(std::net::SocketAddr::port));
        assert_eq!(build_hint(sender, build_suspect(1, 123, 300, true)), None);
    }
    ports.sort_unstable();
    assert_eq!(ports, (1..SITE_COUNT).collect::<Vec<_>>());
}

#[test]
fn thousand_new_victims_get_a_bounded_number_of_hints() {
    let sender = &mut start_server(0, 1);
    let hints =
        (0..1000).filter_map(|index| build_hint(sender, build_suspect(index, 123, 400, true)));
    assert_eq!(hints.count(), 8);
}

#[test]
fn hints_of_every_site_for_one_flood_cost_one_verification() {
    let (mut receiver, verification_count) = (start_server(0, 1), Cell::new(0));
    let receive_hint = |site| {
        receiver.receive_hint(NOW, LOG_TIME_MS, &build_body(1, u32::from(site)), || {
            verification_count.set(verification_count.get() + 1);
            Some(build_endpoint(site).identity)
        })
    };
    let states: Vec<_> = (1..SITE_COUNT).flat_map(receive_hint).collect();
    assert_eq!((states.len(), verification_count.get()), (1, 1));
    assert_eq!(states[0].victim, build_victim(1));
    assert!(states[0].confirmation.has_site_rule);
    assert_eq!(
        build_hint(&mut receiver, build_suspect(1, 123, 400, true)),
        None
    );
}

#[test]
fn forged_revoked_or_old_hint_is_ignored_and_blocks_no_real_one() {
    let (mut receiver, body) = (start_server(0, 1), build_body(1, 400));
    let [agent, revoked] = [1, 2].map(|site| build_endpoint(site).identity);
    receiver.set_revoked(NOW, &[revoked.server]);
    let replica = PeerIdentity {
        role: Role::Replica,
        ..agent
    };
    for (age_ms, sender, expected_count) in [
        (0, None, 0),
        (0, Some(revoked), 0),
        (0, Some(replica), 0),
        (10_001, Some(agent), 0),
        (5000, Some(agent), 1),
    ] {
        let states = receiver.receive_hint(NOW, LOG_TIME_MS + age_ms, &body, || sender);
        assert_eq!(states.len(), expected_count, "{age_ms} ms, {sender:?}");
    }
}

#[test]
fn damaged_hints_cost_a_bounded_number_of_verifications() {
    let (mut receiver, body) = (start_server(0, 1), build_body(1, 400));
    let (mut random, verification_count) = (SmallRng::seed_from_u64(1), Cell::new(0));
    for _ in 0..50_000 {
        let mut damaged = body.clone();
        for _ in 0..random.random_range(1..4) {
            damaged[random.random_range(0..body.len())] = random.random();
        }
        let states = receiver.receive_hint(NOW, LOG_TIME_MS, &damaged, || {
            verification_count.set(verification_count.get() + 1);
            None
        });
        assert_eq!(states, []);
    }
    assert_eq!(verification_count.get(), 32);
}
