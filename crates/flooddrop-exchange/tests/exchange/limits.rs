//! The bounds on tables, queues and rates, and invalid input.

use bytes::Bytes;
use flooddrop_core::{
    ConnectionId, LinkCommand, LinkEvent, MonotonicTime, PeerIdentity, Role, ServerId,
};
use flooddrop_detect::{Finding, KeyState};
use flooddrop_exchange::{FleetExchange, FleetLayout};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fleet::{Fleet, build_count, build_endpoint, build_suspect, build_victim};

const NOW: MonotonicTime = MonotonicTime::from_millis(1000);

/// Returns a server with the connections `Outbound(1)` and `Inbound(1)`.
fn connect_server() -> FleetExchange {
    let layout = FleetLayout::new([vec![build_endpoint(0), build_endpoint(1)]]);
    let mut exchange = FleetExchange::new(&layout, MonotonicTime::ZERO);
    exchange.handle_round(NOW, ServerId(0), vec![ServerId(0)]);
    for id in [ConnectionId::Outbound(1), ConnectionId::Inbound(1)] {
        exchange.handle_link_event(NOW, LinkEvent::Connected(id, build_endpoint(0).identity));
    }
    exchange
}

fn list_closed(exchange: &mut FleetExchange) -> Vec<ConnectionId> {
    let commands = std::iter::from_fn(|| exchange.poll_command());
    commands
        .filter_map(|command| {
            if let LinkCommand::Close(id) = command {
                Some(id)
            } else {
                None
            }
        })
        .collect()
}

/// Returns a report of `victim_count` keys, and the update that it causes.
fn record_frames(victim_count: u32) -> [Bytes; 2] {
    let mut fleet = Fleet::start(2, 1);
    let findings = (0..victim_count).flat_map(|index| {
        [
            build_suspect(index, 123, 400, true),
            build_count(index, 5000, true),
        ]
    });
    fleet.send_findings(0, &findings.collect::<Vec<_>>());
    fleet.run_for_ms(100);
    fleet.servers[0].last_sent_frames.clone()
}

#[test]
fn fleet_of_one_site_has_no_connection_or_timer() {
    let server = &Fleet::start(1, 5).servers[0];
    assert_eq!(
        (server.dial_count, server.exchange.poll_timeout()),
        (0, None)
    );
}

#[test]
fn candidate_that_refuses_the_service_is_skipped_and_seldom_dialed() {
    let mut fleet = Fleet::start(4, 1);
    fleet.servers[0].exchange = FleetExchange::new(&FleetLayout::default(), fleet.now);
    fleet.run_for_ms(20_000);
    fleet.servers[3].dial_count = 0;
    fleet.run_for_ms(40_000);
    assert_eq!(fleet.servers[3].dial_count, 10);
    fleet.send_findings(2, &[build_suspect(0, 123, 400, true)]);
    assert_eq!(fleet.collect_keys().len(), 1);
}

#[test]
fn one_site_fills_neither_the_table_nor_a_key() {
    let mut fleet = Fleet::start(3, 1);
    let vectors = (0..100).map(|port| build_suspect(0, port, 400, true));
    let findings: Vec<_> = vectors
        .chain((1..10_000).map(|index| build_suspect(index, 123, 400, true)))
        .collect();
    for _ in 0..10 {
        fleet.send_findings(1, &findings);
    }
    fleet.send_findings(
        2,
        &[
            build_suspect(0, 123, 400, false),
            build_suspect(20_000, 123, 400, false),
        ],
    );
    let keys = fleet.collect_keys();
    assert!((1000..1500).contains(&keys.len()), "{} keys", keys.len());
    assert_eq!(keys[&build_victim(0)].suspects.len(), 33);
    assert!(keys.contains_key(&build_victim(20_000)));
}

#[test]
fn variants_of_one_vector_leave_room_for_a_rule_and_for_another_vector() {
    let mut fleet = Fleet::start(30, 1);
    for site in 0..28 {
        fleet.send_findings(site, &[build_suspect(0, 123, 400 + u32::from(site), false)]);
        fleet.run_for_ms(50);
    }
    fleet.send_findings(
        28,
        &[
            build_suspect(0, 123, 300, true),
            build_suspect(0, 53, 400, false),
        ],
    );
    assert_eq!(fleet.collect_keys()[&build_victim(0)].suspects.len(), 6);
}

#[test]
fn frames_above_a_connections_rate_are_ignored() {
    let mut fleet = Fleet::start(3, 1);
    for _ in 0..1000 {
        fleet.send_findings(1, &[build_count(0, 1, true)]);
    }
    for (site, expected_count) in [(1, 0), (1, 1), (2, 2)] {
        fleet.send_findings(site, &[build_suspect(site.into(), 123, 400, true)]);
        assert_eq!(fleet.collect_keys().len(), expected_count);
    }
}

#[test]
fn aggregator_closes_a_replica_a_sites_oldest_connection_and_one_that_does_not_read() {
    let (mut exchange, agent) = (connect_server(), build_endpoint(0).identity);
    for (number, role) in (2..).zip([Role::Replica].into_iter().chain([Role::Agent; 8])) {
        exchange.handle_link_event(
            NOW,
            LinkEvent::Connected(
                ConnectionId::Inbound(number),
                PeerIdentity { role, ..agent },
            ),
        );
    }
    assert_eq!(
        list_closed(&mut exchange),
        [2, 1].map(ConnectionId::Inbound)
    );
    let ([report, _], reader) = (record_frames(1000), ConnectionId::Inbound(6));
    for second in 2..60 {
        let now = MonotonicTime::from_millis(1000 * second);
        exchange.handle_link_event(now, LinkEvent::Frame(reader, report.clone()));
        exchange.handle_link_event(now, LinkEvent::Flushed(reader));
        exchange.handle_timeout(now);
    }
    assert_eq!(
        list_closed(&mut exchange),
        [3, 4, 5, 7, 8, 9, 10].map(ConnectionId::Inbound)
    );
}

#[test]
fn frame_of_another_version_or_above_the_size_limit_closes_its_connection() {
    for id in [ConnectionId::Inbound(1), ConnectionId::Outbound(1)] {
        for frame in [Vec::new(), vec![1, 0], vec![2; 1 << 20]] {
            let mut exchange = connect_server();
            exchange.handle_link_event(NOW, LinkEvent::Frame(id, frame.into()));
            assert_eq!(list_closed(&mut exchange), [id]);
        }
    }
}

#[test]
fn mutated_frames_never_yield_an_invalid_key() {
    let (frames, mut rng) = (record_frames(3), SmallRng::seed_from_u64(1));
    let (mut accepted_count, mut refused_count) = (0, 0);
    let inputs = [ConnectionId::Inbound(1), ConnectionId::Outbound(1)]
        .into_iter()
        .zip(&frames);
    for (id, frame) in inputs.cycle().take(40_000) {
        let (mut exchange, mut frame) = (connect_server(), frame.to_vec());
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(0..frame.len());
            match rng.random_range(0..8) {
                0 => drop(frame.remove(index)),
                1 => drop(frame.splice(index..index, [0xff; 8])),
                _ => frame[index] = rng.random(),
            }
        }
        let mut states = exchange.handle_link_event(NOW, LinkEvent::Frame(id, frame.into()));
        refused_count += list_closed(&mut exchange).len();
        exchange.handle_timeout(NOW);
        // No report may make the aggregator send what its delegates refuse.
        if let Some(LinkCommand::Send(_, update)) = exchange.poll_command() {
            let mut delegate = connect_server();
            states.extend(
                delegate
                    .handle_link_event(NOW, LinkEvent::Frame(ConnectionId::Outbound(1), update)),
            );
            assert_eq!(list_closed(&mut delegate), []);
        }
        assert!(states.iter().all(KeyState::is_valid));
        accepted_count += usize::from(!states.is_empty());
    }
    assert!(
        accepted_count > 1000 && refused_count > 1000,
        "{accepted_count} accepted, {refused_count} refused"
    );
}

#[test]
fn new_variant_replaces_the_oldest_although_that_is_still_reported() {
    let mut fleet = Fleet::start(6, 1);
    let build_variant = |site| build_suspect(0, 123, 400 + u32::from(site), false);
    for site_count in 1..=5 {
        for site in 0..site_count {
            fleet.send_findings(site, &[build_variant(site)]);
        }
        fleet.run_for_ms(300);
    }
    let suspects = fleet.collect_keys()[&build_victim(0)]
        .suspects
        .clone()
        .into_iter();
    let listed = suspects.map(Finding::Suspect);
    assert!(listed.eq((1..5).map(build_variant)));
}
