//! Servers that are paused, and syncs and webhook requests that overlap.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::query::{
    AttackState, FORMAT_VERSION, PeerQuery, SyncRequest, decode_frame, decode_query, encode_frame,
    encode_query,
};

/// Returns two servers that have each recorded one flood under their own ID. 9 is older than 1.
fn build_site_with_two_ids() -> Site {
    let mut site = Site::new(2);
    for (server, id) in [(0, 9), (1, 1)] {
        site.report_attack(&[server], Started, id);
        site.sync_alone(server);
    }
    site
}

#[test]
fn id_that_is_superseded_before_its_announcement_is_never_announced() {
    let mut site = build_site_with_two_ids();
    site.sync_tables(1, 0);
    assert_eq!(site.deliver_notifications(1), [(Started, 9)]);
    site.restart_server(1);
    site.sync_tables(1, 0);
    assert_eq!(site.deliver_notifications(1), []);
}

#[test]
fn id_stays_while_its_start_is_being_sent() {
    let mut site = build_site_with_two_ids();
    let notification = site.tables[1].begin_notification(site.now).unwrap();
    site.sync_tables(0, 1);
    site.tables[1].complete_notification(&notification);
    site.sync_tables(0, 1);
    for server in 0..2 {
        assert_eq!(site.deliver_notifications(server), []);
    }
}

#[test]
fn provisional_flag_is_compatible_with_queries_that_lack_it() {
    let mut site = Site::new(1);
    site.report_attack(&[0], Started, 9);
    let query = PeerQuery::SyncAttacks(SyncRequest {
        states: site.tables[0].build_request(site.now),
        needs_lease: true,
    });
    let previous_frame = encode_frame(&(&query, FORMAT_VERSION));
    for (frame, expected) in [(encode_query(&query), true), (previous_frame, false)] {
        let (PeerQuery::SyncAttacks(request), _) = decode_query(&frame).unwrap() else {
            panic!("expected SyncAttacks");
        };
        assert_eq!(request.states[0].is_provisional, expected);
        let (_, version): (PeerQuery, u32) = decode_frame(&frame).unwrap();
        assert_eq!(version, FORMAT_VERSION);
    }
}

#[test]
fn server_returns_to_a_superseded_id_that_a_peer_has_announced() {
    let mut site = Site::new(3);
    site.report_attack(&[0], Started, 9);
    site.report_attack(&[1, 2], Started, 1);
    (0..3).for_each(|server| site.sync_alone(server));
    assert_eq!(site.deliver_notifications(2), [(Started, 1)]);
    for client in [0, 2, 0] {
        site.sync_tables(client, 1);
    }
    for server in 0..3 {
        assert_eq!(site.deliver_notifications(server), []);
    }
}

#[test]
fn next_pulse_does_not_take_an_id_that_its_server_has_given_up() {
    let mut site = Site::new(2);
    site.report_attack(&[0], Started, 9);
    site.sync_alone(0);
    site.report_attack(&[1], Started, 1);
    site.sync_tables(1, 0);
    site.report_attack(&[0], Ended, 9);
    site.report_attack(&[1], Ended, 1);
    site.sync_tables(1, 0);
    site.report_attack(&[0], Started, 6);
    site.sync_alone(0);
    assert_eq!(site.take_steps(0), [(Started, 9), (Ended, 9), (Started, 6)]);
}

/// How far a server is in its next sync.
#[derive(Clone)]
enum SyncPhase {
    Undetected,
    Idle,
    Requested(Instant, Vec<AttackState>),
    Answered(Instant, Vec<AttackState>),
}

/// Server 0 coordinates, and syncs with server 1. Each detects the flood under its own ID.
#[test]
fn overlapping_syncs_record_one_id() {
    const SERVER_COUNT: usize = 5;
    for seed in 0..500 {
        let (mut site, mut random) = (Site::new(SERVER_COUNT), SmallRng::seed_from_u64(seed));
        let mut phases = vec![SyncPhase::Undetected; SERVER_COUNT];
        for _ in 0..80 {
            site.now += Duration::from_millis(random.random_range(1..40));
            let (now, server) = (site.now, random.random_range(0..SERVER_COUNT));
            let table = &mut site.tables[server];
            phases[server] = match phases[server].clone() {
                SyncPhase::Undetected => {
                    let report = build_measurement(random.random(), "192.0.2.1", 1, 0);
                    table.handle_report(now, Some(Started), report);
                    SyncPhase::Idle
                }
                SyncPhase::Idle => {
                    if server == 0 {
                        table.commit_ids(now);
                    }
                    SyncPhase::Requested(now, table.build_request(now))
                }
                SyncPhase::Requested(start_time, request) => {
                    let peer = &mut site.tables[usize::from(server == 0)];
                    SyncPhase::Answered(start_time, peer.handle_request(now, &request))
                }
                SyncPhase::Answered(start_time, reply) => {
                    table.merge_states(now, &reply);
                    table.finish_sync(start_time, now);
                    SyncPhase::Idle
                }
            };
        }
        let steps = (0..SERVER_COUNT).flat_map(|server| site.take_steps(server));
        let ids: HashSet<_> = steps.map(|(_, id)| id).collect();
        assert_eq!(ids.len(), 1, "seed {seed}");
    }
}

impl Site {
    /// Polls the detectors, which list attack `id`, once a second.
    fn poll_detectors(&mut self, id: u64, poll_count: usize) {
        for _ in 0..poll_count {
            self.now += Duration::from_secs(1);
            for table in &mut self.tables {
                table.retain_detections(self.now, &HashSet::from([id]));
            }
        }
    }
}

#[test]
fn pause_of_three_seconds_keeps_the_id() {
    for (pause_ms, is_poll_first) in [(2000, false), (3000, false), (3000, true), (9000, true)] {
        let mut site = build_attacked_site();
        site.now += Duration::from_millis(pause_ms);
        if is_poll_first {
            site.tables[1].retain_detections(site.now, &HashSet::new());
        }
        site.report_attack(&[0, 1], Ended, 5);
        site.report_attack(&[0, 1], Started, 6);
        site.sync_tables(1, 0);
        assert_eq!(site.take_steps(1), [(Updated, 5)], "{pause_ms} ms");
    }
}

#[test]
fn gap_of_three_seconds_in_a_flood_ends_its_attack() {
    let mut site = build_attacked_site();
    site.poll_detectors(5, 3);
    site.report_attack(&[0, 1], Ended, 5);
    site.report_attack(&[0, 1], Started, 6);
    site.sync_tables(1, 0);
    assert_eq!(site.take_steps(1), [(Ended, 5), (Started, 6)]);
}

#[test]
fn short_pause_between_two_floods_does_not_join_them() {
    for pause_ms in [1400, 1900] {
        let mut site = build_attacked_site();
        site.poll_detectors(5, 3);
        site.now += Duration::from_millis(pause_ms);
        site.report_attack(&[0, 1], Ended, 5);
        site.sync_tables(1, 0);
        site.poll_detectors(5, 2);
        site.now += Duration::from_millis(300);
        site.report_attack(&[0, 1], Started, 6);
        site.sync_alone(1);
        assert_eq!(site.take_steps(1), [(Ended, 5), (Started, 6)]);
    }
}
