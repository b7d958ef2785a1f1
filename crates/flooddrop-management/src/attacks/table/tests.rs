mod delays;
mod nested;
mod totals;

use std::collections::HashSet;
use std::time::{Duration, Instant};

use flooddrop_core::Match;
use flooddrop_detect::AttackEventKind::{self, Ended, Started, Updated};
use flooddrop_detect::AttackStatus;

use super::entry::AttackStep;
use super::identity::{AttackRecordTable, MAX_ENDED_ATTACKS, RESUMPTION_TIMEOUT, START_UP_PERIOD};
use crate::attack_record::{AttackRecord, VictimTraffic};
use crate::fixtures::build_attack_record;

/// Tables on one virtual clock.
struct Site {
    tables: Vec<AttackRecordTable>,
    now: Instant,
}

impl Site {
    fn new(server_count: usize) -> Self {
        let now = Instant::now();
        Self {
            tables: (0..server_count)
                .map(|_| AttackRecordTable::new(now, true))
                .collect(),
            now: now + START_UP_PERIOD,
        }
    }

    fn report_attack(&mut self, servers: &[usize], kind: AttackEventKind, id: u64) {
        self.now += Duration::from_millis(100);
        let mut report = build_attack_record("192.0.2.1");
        (report.id, report.duration_ms) = (id, 0);
        for &server in servers {
            self.tables[server].handle_report(self.now, Some(kind), report.clone());
        }
    }

    fn sync_tables(&mut self, client: usize, server: usize) {
        self.now += Duration::from_millis(1);
        let request = self.tables[client].build_request(self.now);
        let reply = self.tables[server].handle_request(self.now, &request);
        self.tables[client].merge_states(self.now, &reply);
        self.tables[client].finish_sync(self.now, self.now);
    }

    fn sync_alone(&mut self, server: usize) {
        self.tables[server].build_request(self.now);
        self.tables[server].finish_sync(self.now, self.now);
    }

    fn restart_server(&mut self, server: usize) {
        let stored = self.tables[server].export_entries(self.now, 0);
        self.now += Duration::from_secs(1);
        self.tables[server] = AttackRecordTable::new(self.now, true);
        self.tables[server].import_entries(self.now, 1000, stored);
        self.now += START_UP_PERIOD;
        // The other servers were not paused meanwhile.
        for entry in self.tables.iter_mut().flat_map(|table| &mut table.entries) {
            entry.poll_time = self.now;
        }
    }

    fn take_steps(&mut self, server: usize) -> Vec<(AttackEventKind, u64)> {
        let steps = self.tables[server].take_steps();
        steps.iter().map(summarize_step).collect()
    }

    fn deliver_notifications(&mut self, server: usize) -> Vec<(AttackEventKind, u64)> {
        std::iter::from_fn(|| {
            let notification = self.tables[server].find_notification(self.now)?;
            self.tables[server].complete_notification(&notification);
            Some((notification.kind, notification.record.id))
        })
        .collect()
    }
}

fn summarize_step(step: &AttackStep) -> (AttackEventKind, u64) {
    (step.kind, step.record.id)
}

/// Returns two servers that have recorded and announced the start of attack 5.
fn build_attacked_site() -> Site {
    let mut site = Site::new(2);
    site.report_attack(&[0, 1], Started, 5);
    site.sync_tables(0, 1);
    assert_eq!(site.deliver_notifications(0), [(Started, 5)]);
    site.sync_tables(1, 0);
    for server in 0..2 {
        assert_eq!(site.take_steps(server), [(Started, 5)]);
    }
    site
}

#[test]
fn late_server_records_only_the_id_of_the_site() {
    for (client, server) in [(0, 1), (1, 0)] {
        let mut site = Site::new(2);
        site.report_attack(&[0], Started, 9);
        site.report_attack(&[1], Started, 1);
        site.sync_tables(client, server);
        site.sync_tables(server, client);
        site.report_attack(&[1], Ended, 1);
        assert_eq!(site.take_steps(0), [(Started, 9)]);
        assert_eq!(site.take_steps(1), [(Started, 9), (Ended, 9)]);
    }
}

#[test]
fn paused_server_announces_no_end_and_resumes_the_attack() {
    let mut site = build_attacked_site();
    site.report_attack(&[1], Ended, 5);
    site.sync_tables(1, 0);
    assert_eq!(site.deliver_notifications(1), []);
    site.report_attack(&[1], Started, 2);
    site.sync_tables(1, 0);
    assert_eq!(site.deliver_notifications(1), []);
    assert_eq!(site.take_steps(0), []);
    assert_eq!(site.take_steps(1), [(Ended, 5), (Updated, 5)]);
}

#[test]
fn next_pulse_is_a_new_attack_even_for_a_server_that_missed_the_end() {
    let mut site = build_attacked_site();
    site.restart_server(1);
    site.report_attack(&[0], Ended, 5);
    site.report_attack(&[0, 1], Started, 6);
    site.sync_alone(0);
    site.sync_tables(1, 0);
    for server in 0..2 {
        assert_eq!(site.take_steps(server), [(Ended, 5), (Started, 6)]);
    }
}

#[test]
fn healed_split_keeps_the_older_id_and_ends_the_other() {
    let mut site = Site::new(2);
    for (server, id) in [(0, 9), (1, 1)] {
        site.report_attack(&[server], Started, id);
        site.sync_alone(server);
        assert_eq!(site.deliver_notifications(server), [(Started, id)]);
    }
    site.sync_tables(0, 1);
    site.sync_tables(1, 0);
    assert_eq!(site.take_steps(0), [(Started, 9)]);
    assert_eq!(site.take_steps(1), [(Started, 1), (Ended, 1), (Updated, 9)]);
    assert_eq!(site.deliver_notifications(1), [(Ended, 1)]);
}

#[test]
fn server_that_missed_an_attack_relays_its_delivery() {
    let mut site = Site::new(3);
    site.report_attack(&[1, 2], Started, 5);
    site.report_attack(&[1, 2], Ended, 5);
    site.sync_tables(1, 0);
    assert_eq!(site.deliver_notifications(1), [(Started, 5), (Ended, 5)]);
    site.sync_tables(1, 0);
    site.sync_tables(2, 0);
    assert_eq!(site.deliver_notifications(2), []);
    assert!(!site.tables.iter().any(AttackRecordTable::needs_sync));
}

#[test]
fn lone_server_keeps_the_id_and_the_pending_end_across_restarts() {
    let mut site = build_attacked_site();
    site.restart_server(0);
    site.report_attack(&[0], Started, 7);
    site.sync_alone(0);
    assert_eq!(site.take_steps(0), [(Updated, 5)]);

    site.restart_server(0);
    site.now += RESUMPTION_TIMEOUT;
    site.sync_alone(0);
    assert_eq!(site.take_steps(0), [(Ended, 5)]);

    site.restart_server(0);
    site.sync_alone(0);
    assert_eq!(site.take_steps(0), []);
    assert_eq!(site.deliver_notifications(0), [(Ended, 5)]);
}

#[test]
fn evicted_attacks_are_not_announced_again() {
    let mut site = Site::new(2);
    for id in 0..2 * MAX_ENDED_ATTACKS as u64 {
        site.report_attack(&[0, 1], Started, id);
        site.report_attack(&[0, 1], Ended, id);
    }
    site.sync_tables(0, 1);
    assert_eq!(site.deliver_notifications(0).len(), 4 * MAX_ENDED_ATTACKS);
    site.sync_tables(0, 1);
    assert_eq!(site.tables[0].entries.len(), MAX_ENDED_ATTACKS);
    site.sync_tables(1, 0);
    assert_eq!(site.deliver_notifications(1), []);
}

#[test]
fn attack_ends_even_if_its_end_event_is_lost() {
    let mut site = build_attacked_site();
    site.tables[0].retain_detections(site.now, &HashSet::from([5]));
    assert_eq!(site.take_steps(0), []);
    site.tables[0].retain_detections(site.now, &HashSet::new());
    assert_eq!(site.take_steps(0), [(Ended, 5)]);
}

#[test]
fn growth_and_a_new_status_are_announced_once_by_the_site() {
    let mut site = build_attacked_site();
    for (duration_s, peak_mbps, status, expected_count) in [
        (1, 8000, AttackStatus::Mitigated, 0),
        (6, 8000, AttackStatus::Mitigated, 1),
        (20, 9000, AttackStatus::Mitigated, 0),
        (30, 118_000, AttackStatus::Mitigated, 1),
        (60, 118_000, AttackStatus::Unmitigated, 1),
        (70, 118_000, AttackStatus::Mitigated, 0),
    ] {
        let mut record = build_attack_record("192.0.2.1");
        (record.id, record.status) = (5, status);
        (record.duration_ms, record.peak_bps) = (duration_s * 1000, peak_mbps * 1_000_000);
        for table in &mut site.tables {
            table.handle_report(site.now, None, record.clone());
        }
        assert_eq!(
            site.deliver_notifications(0),
            vec![(Updated, 5); expected_count],
            "{duration_s}"
        );
        site.sync_tables(1, 0);
        assert_eq!(site.deliver_notifications(1), []);
    }
}

#[test]
fn dropped_total_continues_after_a_restart() {
    let mut site = Site::new(1);
    for (id, dropped_packets) in [(5, 700), (6, 20)] {
        site.restart_server(0);
        site.report_attack(&[0], Started, id);
        let mut record = build_attack_record("192.0.2.1");
        record.id = id;
        record.progress.outcome.traffic = Some(VictimTraffic {
            dropped_packets,
            ..VictimTraffic::default()
        });
        for _ in 0..2 {
            site.tables[0].handle_report(site.now, None, record.clone());
        }
        site.sync_alone(0);
    }
    assert_eq!(
        site.tables[0].list_records(site.now)[0].get_dropped_packets(),
        720
    );
}

fn build_measurement(id: u64, victim: &str, peak_pps: u64, dropped_packets: u64) -> AttackRecord {
    let mut record = build_attack_record(victim);
    (record.id, record.peak_pps, record.duration_ms) = (id, peak_pps, 0);
    record.matches = vec![Match::from_destination(record.victim)];
    record
        .progress
        .outcome
        .traffic
        .get_or_insert_default()
        .dropped_packets = dropped_packets;
    record
}

impl Site {
    fn report_measurement(
        &mut self,
        servers: &[usize],
        kind: AttackEventKind,
        record: &AttackRecord,
    ) {
        for &server in servers {
            self.tables[server].handle_report(self.now, Some(kind), record.clone());
        }
    }

    fn list_figures<T>(&self, server: usize, get_figure: fn(&AttackRecord) -> T) -> Vec<T> {
        self.tables[server]
            .list_records(self.now)
            .iter()
            .map(get_figure)
            .collect()
    }
}

#[test]
fn copied_attack_cancels_no_notification_of_a_peer() {
    let mut site = Site::new(2);
    site.report_attack(&[0], Started, 5);
    site.report_attack(&[0], Ended, 5);
    let records = site.tables[0].list_records(site.now);
    site.tables[1].import_ended_records(records);
    site.sync_tables(0, 1);
    site.restart_server(1);
    site.sync_tables(0, 1);
    assert_eq!(site.deliver_notifications(0), [(Started, 5), (Ended, 5)]);
}

#[test]
fn minority_of_a_site_announces_no_end() {
    assert_end_awaits_the_other_members(3);
}

#[test]
fn half_of_a_site_announces_no_end() {
    assert_end_awaits_the_other_members(2);
}

fn assert_end_awaits_the_other_members(member_count: usize) {
    let mut site = build_attacked_site();
    site.tables[0].set_member_count(member_count);
    site.tables[0].set_member_count(1);
    site.report_attack(&[0], Ended, 5);
    site.now += Duration::from_secs(30);
    assert_eq!(site.deliver_notifications(0), []);
    site.tables[0].set_member_count(member_count);
    assert_eq!(site.deliver_notifications(0), [(Ended, 5)]);
}

#[test]
fn restart_between_two_attacks_keeps_their_figures_apart() {
    let mut site = Site::new(2);
    let first = build_measurement(5, "192.0.2.1", 800, 0);
    site.report_measurement(&[0, 1], Started, &first);
    site.sync_tables(1, 0);
    site.report_measurement(&[0], Ended, &first);
    site.restart_server(1);
    site.report_measurement(&[0, 1], Started, &build_measurement(6, "192.0.2.1", 100, 0));
    site.sync_alone(0);
    for _ in 0..2 {
        site.sync_tables(1, 0);
    }
    for server in 0..2 {
        let figures = site.list_figures(server, |record| {
            (record.id, record.peak_pps, record.duration_ms)
        });
        assert_eq!(figures, [(5, 800, 0), (6, 100, 0)]);
    }
}

#[test]
fn dropped_total_of_a_peer_is_not_counted_twice() {
    let mut site = Site::new(2);
    site.report_measurement(&[0, 1], Started, &build_measurement(5, "192.0.2.1", 1, 0));
    for server in 0..2 {
        site.report_measurement(
            &[server],
            Updated,
            &build_measurement(5, "192.0.2.1", 1, 100),
        );
        site.sync_tables(1, 0);
    }
    assert_eq!(
        site.list_figures(1, AttackRecord::get_dropped_packets),
        [100]
    );
}

#[test]
fn announced_id_wins_against_a_lower_one_of_the_same_age() {
    let mut site = Site::new(2);
    for (server, id) in [(0, 9), (1, 1)] {
        site.report_measurement(
            &[server],
            Started,
            &build_measurement(id, "192.0.2.1", 1, 0),
        );
    }
    site.sync_alone(0);
    assert_eq!(site.deliver_notifications(0), [(Started, 9)]);
    site.sync_tables(1, 0);
    for server in 0..2 {
        assert_eq!(site.deliver_notifications(server), []);
    }
}

#[test]
fn restart_neither_narrows_nor_splits_an_attack_that_moves_in_its_prefix() {
    let mut site = Site::new(1);
    site.report_measurement(&[0], Started, &build_measurement(5, "192.0.2.0/24", 1, 0));
    site.sync_alone(0);
    site.restart_server(0);
    for (kind, id, victim) in [
        (Started, 6, "192.0.2.1"),
        (Started, 7, "192.0.2.2"),
        (Ended, 6, "192.0.2.1"),
        (Updated, 7, "192.0.2.2"),
    ] {
        site.report_measurement(&[0], kind, &build_measurement(id, victim, 1, 0));
        site.sync_alone(0);
        let figures = site.list_figures(0, |record| {
            (record.id, record.victim.length(), record.is_active())
        });
        assert_eq!(figures, [(5, 24, true)]);
    }
    assert_eq!(site.list_figures(0, |record| record.matches.len()), [3]);
}

#[test]
fn wider_victim_is_announced_once() {
    let mut site = Site::new(1);
    site.report_attack(&[0], Started, 7);
    site.sync_alone(0);
    assert_eq!(site.deliver_notifications(0), [(Started, 7)]);
    for (duration_ms, expected) in [(6000, &[(Updated, 7)][..]), (12_000, &[])] {
        let mut report = build_attack_record("192.0.2.0/24");
        (report.id, report.duration_ms) = (7, duration_ms);
        site.tables[0].handle_report(site.now, Some(Updated), report);
        assert_eq!(site.deliver_notifications(0), expected);
    }
}

#[test]
fn end_at_a_minority_precedes_the_next_attack_on_its_victim() {
    let mut site = build_attacked_site();
    site.tables[0].set_member_count(3);
    site.tables[0].set_member_count(1);
    site.report_attack(&[0], Ended, 5);
    site.now += Duration::from_secs(30);
    site.report_attack(&[0], Started, 6);
    site.sync_alone(0);
    assert_eq!(site.deliver_notifications(0), [(Ended, 5), (Started, 6)]);
}

#[test]
fn restarted_server_without_a_webhook_does_not_revive_an_ended_attack() {
    let mut site = Site::new(2);
    site.tables[0].has_webhook = false;
    site.report_attack(&[0, 1], Started, 5);
    site.sync_tables(1, 0);
    site.report_attack(&[0], Ended, 5);
    site.now += Duration::from_secs(30);
    site.restart_server(1);
    site.tables[1].has_webhook = false;
    site.sync_tables(1, 0);
    site.report_attack(&[0, 1], Started, 6);
    site.sync_tables(1, 0);
    let records = site.tables[1].list_records(site.now);
    let states: Vec<_> = records
        .iter()
        .map(|record| (record.id, record.is_active()))
        .collect();
    assert_eq!(states, [(5, false), (6, true)]);
}

/// Returns a site with attack 5 on a prefix. Server 1 has restarted, and detects one address of it as 6.
fn build_site_with_partial_detection() -> Site {
    let mut site = Site::new(2);
    site.report_measurement(
        &[0, 1],
        Started,
        &build_measurement(5, "192.0.2.0/24", 1, 0),
    );
    site.sync_tables(1, 0);
    assert_eq!(site.deliver_notifications(1), [(Started, 5)]);
    site.restart_server(1);
    site.report_measurement(&[1], Started, &build_measurement(6, "192.0.2.1", 1, 0));
    site.now += RESUMPTION_TIMEOUT;
    site.sync_tables(1, 0);
    site
}

#[track_caller]
fn assert_prefix_attack_continues(site: &mut Site) {
    site.sync_tables(1, 0);
    let figures = site.list_figures(1, |record| {
        (
            record.id,
            record.victim.length(),
            record.is_active(),
            record.matches.is_empty(),
        )
    });
    assert_eq!(figures, [(5, 24, true, false)]);
    assert!(site.take_steps(1).iter().all(|step| *step == (Updated, 5)));
    assert_eq!(site.deliver_notifications(1), []);
}

#[test]
fn end_of_a_partial_detection_does_not_end_the_attack_of_the_site() {
    let mut site = build_site_with_partial_detection();
    for (kind, id, victim) in [
        (Ended, 6, "192.0.2.1"),
        (Started, 7, "192.0.2.2"),
        (Ended, 7, "192.0.2.2"),
    ] {
        site.report_measurement(&[1], kind, &build_measurement(id, victim, 1, 0));
        assert_prefix_attack_continues(&mut site);
    }
    site.report_measurement(&[0], Ended, &build_measurement(5, "192.0.2.0/24", 1, 0));
    site.sync_tables(1, 0);
    assert_eq!(site.take_steps(1), [(Ended, 5)]);
}

#[test]
fn alert_of_a_restarted_server_is_part_of_the_attack_on_its_prefix() {
    for is_alert_first in [true, false] {
        let mut site = build_site_with_partial_detection();
        let mut alert = build_measurement(7, "192.0.2.2", 1, 0);
        alert.matches.clear();
        let mut reports = [
            (Ended, build_measurement(6, "192.0.2.1", 1, 0)),
            (Started, alert.clone()),
            (Started, build_measurement(8, "192.0.2.3", 1, 0)),
            (Updated, alert),
        ];
        reports.swap(0, usize::from(is_alert_first));
        for (kind, report) in reports {
            site.report_measurement(&[1], kind, &report);
            assert_prefix_attack_continues(&mut site);
        }
    }
}

#[test]
fn pause_of_the_whole_site_ends_an_attack_only_if_it_is_not_detected_again() {
    for (is_detected_again, expected) in [(true, Updated), (false, Ended)] {
        let mut site = build_attacked_site();
        site.now += Duration::from_secs(20);
        site.report_attack(&[0, 1], Ended, 5);
        site.sync_tables(1, 0);
        assert_eq!(site.list_figures(1, AttackRecord::is_active), [true]);
        if is_detected_again {
            site.report_attack(&[0, 1], Started, 6);
        }
        site.now += RESUMPTION_TIMEOUT;
        site.sync_tables(1, 0);
        assert_eq!(site.take_steps(1), [(expected, 5)]);
    }
}

#[test]
fn server_that_is_paused_across_two_pulses_lists_both() {
    let mut site = build_attacked_site();
    site.report_attack(&[0], Ended, 5);
    site.now += Duration::from_secs(20);
    site.report_attack(&[0], Started, 6);
    site.sync_alone(0);
    site.report_attack(&[1], Ended, 5);
    site.report_attack(&[1], Started, 7);
    site.sync_tables(1, 0);
    assert_eq!(site.take_steps(1), [(Ended, 5), (Started, 6)]);
}
