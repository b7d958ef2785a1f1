//! An attack on one address beside an attack on its prefix.

use super::*;

const ATTACKS: [(u64, &str); 2] = [(5, "192.0.2.0/24"), (6, "192.0.2.1")];

fn report_start(site: &mut Site, server: usize, id: u64, victim: &str) {
    site.now += Duration::from_millis(100);
    let mut report = build_attack_record(victim);
    report.id = id;
    report.matches = vec![Match::from_destination(report.victim)];
    site.tables[server].handle_report(site.now, Some(Started), report);
}

fn list_ongoing_attacks(site: &Site, server: usize) -> Vec<(u64, String)> {
    let mut records = site.tables[server].list_records(site.now);
    records.retain(AttackRecord::is_active);
    records.sort_by_key(|record| record.id);
    let summarize = |record: &AttackRecord| (record.id, record.victim.to_string());
    records.iter().map(summarize).collect()
}

#[test]
fn rebooted_server_keeps_a_nested_attack() {
    for (is_wiped, is_reversed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut site = Site::new(2);
        for (id, victim) in ATTACKS {
            report_start(&mut site, 0, id, victim);
            report_start(&mut site, 1, id, victim);
        }
        site.sync_tables(0, 1);
        site.sync_tables(1, 0);
        if is_wiped {
            site.tables[1] = AttackRecordTable::new(site.now, true);
        }
        site.restart_server(1);
        let mut attacks = ATTACKS;
        if is_reversed {
            attacks.reverse();
        }
        for (id, victim) in attacks {
            report_start(&mut site, 1, id + 100, victim);
        }
        site.sync_tables(1, 0);
        assert_eq!(list_ongoing_attacks(&site, 0).len(), 2);
        assert_eq!(
            list_ongoing_attacks(&site, 1),
            list_ongoing_attacks(&site, 0),
            "is_wiped: {is_wiped}, is_reversed: {is_reversed}"
        );
    }
}

#[test]
fn widened_attack_keeps_its_id_while_a_peer_is_late_to_end_a_covered_one() {
    let mut site = Site::new(2);
    for (id, victim) in [(5, "192.0.2.1"), (6, "192.0.2.2")] {
        report_start(&mut site, 0, id, victim);
        report_start(&mut site, 1, id, victim);
    }
    let (mut covered, mut widened) = (
        build_attack_record("192.0.2.1"),
        build_attack_record("192.0.2.2"),
    );
    for (report, id) in [(&mut covered, 5), (&mut widened, 6)] {
        (report.id, report.matches) = (id, vec![Match::from_destination(report.victim)]);
    }
    for second in 1..=20 {
        site.now += Duration::from_secs(1);
        if second == 20 {
            widened.victim = "192.0.2.0/24".parse().unwrap();
        }
        for report in [&mut covered, &mut widened] {
            report.duration_ms = 1000 * second;
            for table in &mut site.tables {
                table.handle_report(site.now, None, report.clone());
            }
        }
        site.sync_tables(0, 1);
        site.sync_tables(1, 0);
    }
    site.take_steps(0);
    site.tables[0].handle_report(site.now, Some(Ended), covered);
    site.sync_tables(1, 0);
    assert_eq!(site.take_steps(0), [(Ended, 5)]);
    assert_eq!(
        list_ongoing_attacks(&site, 0),
        [(6, "192.0.2.0/24".to_owned())]
    );
}
