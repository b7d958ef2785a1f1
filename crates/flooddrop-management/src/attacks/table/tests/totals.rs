//! The totals of an attack, across restarts and releases.

use super::*;
use crate::attack_status::AttackTotals;
use crate::query::{
    PeerQuery, SyncReply, SyncRequest, decode_frame, decode_query, encode_frame, encode_query,
};

/// Returns the report of a detector that has seen 1,000 pps with `status` for `duration_ms`.
fn build_report(id: u64, status: AttackStatus, duration_ms: u64) -> AttackRecord {
    let mut report = build_attack_record("192.0.2.1");
    (report.id, report.status, report.duration_ms) = (id, status, duration_ms);
    report.progress.outcome.traffic = Some(VictimTraffic::default());
    report.progress.totals = Some(AttackTotals::default());
    report.add_packet_counts(match status {
        AttackStatus::Mitigated => [duration_ms, 0, 0],
        _ => [0, duration_ms, duration_ms],
    });
    report
}

#[test]
fn restarted_or_wiped_server_knows_what_passed_before_it_started() {
    for is_wiped in [false, true] {
        let mut site = Site::new(2);
        for (kind, duration_ms) in [(Some(Started), 0), (None, 1000), (None, 9000)] {
            site.now += Duration::from_millis(duration_ms);
            for table in &mut site.tables {
                table.handle_report(
                    site.now,
                    kind,
                    build_report(5, AttackStatus::Observed, duration_ms),
                );
            }
            site.sync_tables(0, 1);
            site.sync_tables(1, 0);
        }
        if is_wiped {
            site.tables[1] = AttackRecordTable::new(site.now, true);
        }
        site.restart_server(1);
        let report = |duration_ms| build_report(6, AttackStatus::Mitigated, duration_ms);
        site.tables[1].handle_report(site.now, Some(Started), report(0));
        site.sync_tables(1, 0);
        site.now += Duration::from_secs(1);
        site.tables[1].handle_report(site.now, Some(Ended), report(1000));
        let record = site.tables[1].take_steps().pop().unwrap().record;
        assert_eq!(
            (
                record.id,
                record.is_active(),
                record.status,
                record.get_packet_counts()
            ),
            (5, false, AttackStatus::Observed, [1000, 9000, 9000])
        );
    }
}

#[test]
fn totals_follow_the_fields_of_version_2_in_both_sync_messages() {
    let mut site = Site::new(1);
    let report = build_report(5, AttackStatus::Observed, 1000);
    site.tables[0].handle_report(site.now, Some(Started), report);
    let states = site.tables[0].build_request(site.now);
    let expected = states[0].totals;
    assert!(expected.is_some());

    let query = PeerQuery::SyncAttacks(SyncRequest {
        states: states.clone(),
        needs_lease: true,
    });
    let v2_frame = encode_frame(&(&query, 2_u32, vec![true]));
    for (frame, expected) in [(encode_query(&query), expected), (v2_frame, None)] {
        let Ok((PeerQuery::SyncAttacks(request), _)) = decode_query(&frame) else {
            panic!("the query was not decoded");
        };
        assert_eq!(request.states[0].totals, expected);
    }

    let v2_frame = encode_frame(&(&states, true));
    let frame = encode_frame(&SyncReply {
        roles: Vec::new(),
        states,
        is_lease_granted: true,
    });
    assert!(frame.starts_with(&v2_frame));
    for (frame, expected) in [(frame, expected), (v2_frame, None)] {
        assert_eq!(
            decode_frame::<SyncReply>(&frame).unwrap().states[0].totals,
            expected
        );
    }
}

#[test]
fn flood_that_passed_before_its_rule_is_not_recorded_as_mitigated() {
    use AttackStatus::{Mitigated, Unmitigated};

    for (duration_ms, [dropped, passed], expected, reason) in [
        (
            0,
            [0, 200],
            Unmitigated,
            "it passed before its rules took effect",
        ),
        (
            150,
            [0, 200],
            Unmitigated,
            "it passed before its rules took effect",
        ),
        (
            150,
            [50, 150],
            Unmitigated,
            "rules dropped only a part of it; 75%",
        ),
        (150, [150, 50], Mitigated, "rules drop it"),
        (0, [0, 0], Mitigated, "rules drop it"),
    ] {
        let mut site = Site::new(1);
        let mut report = build_report(5, Mitigated, 0);
        report.matches = vec![Match::from_destination(report.victim)];
        site.tables[0].handle_report(site.now, Some(Started), report.clone());
        site.sync_alone(0);
        report.duration_ms = duration_ms;
        report.add_packet_counts([dropped, passed, 0]);
        site.tables[0].handle_report(site.now, Some(Ended), report);
        let record = site.tables[0].take_steps().pop().unwrap().record;
        let actual_reason = record.describe_status();
        assert_eq!(record.status, expected, "{actual_reason}");
        assert!(actual_reason.starts_with(reason), "{actual_reason}");
    }
}
