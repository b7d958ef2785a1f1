//! Each checker accepts a correct record, and rejects it once a bug is planted.

use super::checkers::CHECKERS;
use super::customer::RULE_QUOTA;
use super::record::{
    FeatureRecord, HistorySearch, Incident, IncidentReport, Inspection, Item, Kind, Outcome,
    PastVerdict, QuotaWrite, Reading, Register, Totals, VersionWrite,
};
use crate::checkers::run_checker;
use crate::fleet::{AGENTS, SERVERS_PER_SITE};
use crate::record::{Flood, Record};
use crate::traffic::COUNTED_PPS;

const FEED: Register = Register {
    kind: Kind::SlowFeed,
    number: 1,
};
/// The indexes in each reading's `items`.
const FIRST_VERSION: usize = 0;
const REFUSED_VERSION: usize = 1;
const LAST_VERSION: usize = 2;
const STABLE: usize = 3;
const ALLOWLISTED: usize = 4;

fn build_write(version: u16, outcome: Outcome) -> VersionWrite {
    let time_ms = u64::from(version) * 10_000;
    VersionWrite {
        register: FEED,
        version,
        is_removal: false,
        time: time_ms..time_ms + 100,
        agent: 0,
        attempt_count: 1,
        overload_count: 0,
        outcome,
    }
}

fn build_reading(agent: usize, time_ms: u64, revision: u64) -> Reading {
    let items = [
        (Item::First(1), revision == 1),
        (Item::Last(2), false),
        (Item::Last(3), revision == 2),
        (Item::Stable, true),
        (Item::Allowlisted(1), false),
    ];
    Reading {
        agent,
        time: time_ms..time_ms + 10,
        is_ready: true,
        revision,
        items: items.map(|(item, state)| (FEED, item, state)).into(),
    }
}

/// A feed's versions are saved at 10 s, refused at 20 s and saved at 30 s. The agents of one site
/// are read at 15 s and then at 40 s.
fn build_record() -> FeatureRecord {
    let writes = vec![
        build_write(1, Outcome::Saved { revision: 1 }),
        build_write(2, Outcome::Refused { status: 429 }),
        build_write(3, Outcome::Saved { revision: 2 }),
        VersionWrite {
            is_removal: true,
            ..build_write(5, Outcome::Saved { revision: 3 })
        },
    ];
    let read_site = |(time_ms, revision)| {
        (0..SERVERS_PER_SITE).map(move |agent| build_reading(agent, time_ms, revision))
    };
    let build_quota_write = |index: usize| QuotaWrite {
        time: index as u64 * 10..index as u64 * 10 + 1,
        is_creation: true,
        status: if index < RULE_QUOTA { 201 } else { 409 },
    };
    FeatureRecord {
        readings: [(15_000, 1), (40_000, 2)]
            .into_iter()
            .flat_map(read_site)
            .collect(),
        revoked_hosts: vec![(20_000, 1)],
        customer_strings: [("/v1/rules".into(), "dst_addr=198.18.0.1".into())].into(),
        forbidden_requests: vec![("GET /v1/policy".into(), 401)],
        quota_writes: (0..=RULE_QUOTA).map(build_quota_write).collect(),
        history_searches: vec![HistorySearch {
            agent: 0,
            time: 40_000..40_010,
            write: writes[0].clone(),
            is_found: false,
            is_marked_incomplete: true,
        }],
        past_verdicts: vec![PastVerdict {
            agent: 0,
            at_ms: 16_000,
            reply_ms: 45_000,
            register: FEED,
            version: 1,
            is_dropped: true,
            warnings: Vec::new(),
        }],
        inspections: vec![Inspection {
            agent: 0,
            time: 40_000..40_500,
            is_capture: true,
            server_count: SERVERS_PER_SITE,
            unmatched_count: 0,
            warnings: Vec::new(),
        }],
        totals: vec![Totals {
            time: 40_000..40_010,
            since_ms: 10_000,
            packet_count: 30 * COUNTED_PPS * AGENTS.len() as u64,
            has_missing_servers: false,
            has_lost_shares: false,
        }],
        incident_reports: vec![IncidentReport {
            until_unix_ms: 40_000,
            complete_since_unix_ms: Some(0),
            unreachable_sites: Vec::new(),
            missing_servers: Vec::new(),
            incidents: vec![Incident {
                victim: "198.18.0.0/24".into(),
                started_at_unix_ms: 10_100,
                ended_at_unix_ms: None,
            }],
        }],
        attack_statuses: [("198.18.0.1".into(), "unmitigated".into())].into(),
        writes,
        request_count: 0,
    }
}

fn invert_last_reading(record: &mut FeatureRecord, item_index: usize) {
    record.readings.last_mut().unwrap().items[item_index].2 ^= true;
}

fn add_customer_string(record: &mut FeatureRecord, text: &str) {
    record
        .customer_strings
        .insert(("/v1/events".into(), text.into()));
}

type PlantBug = fn(&mut FeatureRecord);

const BUGS: &[(&str, PlantBug)] = &[
    ("P1 saved versions", |it| {
        invert_last_reading(it, LAST_VERSION);
    }),
    // The agent that confirmed the write has not reached it.
    ("P1 saved versions", |it| {
        it.readings.push(build_reading(0, 30_200, 1));
    }),
    ("P1 refused versions", |it| {
        invert_last_reading(it, REFUSED_VERSION);
    }),
    ("P2 ended versions", |it| {
        invert_last_reading(it, FIRST_VERSION);
    }),
    // An agent returns to an earlier revision.
    ("P2 ended versions", |it| {
        it.readings.push(build_reading(1, 41_000, 1));
    }),
    ("P3 convergence", |it| {
        it.readings.push(build_reading(20, 35_200, 1));
    }),
    ("P5 allowlist in lists", |it| {
        invert_last_reading(it, ALLOWLISTED);
    }),
    ("steps", |it| invert_last_reading(it, STABLE)),
    ("urgent writes", |it| it.writes[3].overload_count = 1),
    ("revoked hosts", |it| it.revoked_hosts[0].1 = 2),
    ("confinement", |it| {
        add_customer_string(it, "a flood at 198.18.136.1/32");
    }),
    ("confinement", |it| add_customer_string(it, "site0-server1")),
    ("confinement", |it| {
        add_customer_string(it, "private-operator");
    }),
    ("forbidden requests", |it| it.forbidden_requests[0].1 = 200),
    ("quota", |it| it.quota_writes[RULE_QUOTA].status = 201),
    ("quota", |it| it.quota_writes[0].status = 409),
    ("history", |it| {
        it.history_searches[0].is_marked_incomplete = false;
    }),
    ("past verdicts", |it| it.past_verdicts[0].is_dropped = false),
    ("past verdicts", |it| it.past_verdicts[0].at_ms = 41_000),
    ("totals", |it| it.totals[0].packet_count /= 2),
    ("totals", |it| it.totals[0].packet_count *= 2),
    ("incidents", |it| it.incident_reports[0].incidents.clear()),
    ("top and captures", |it| it.inspections[0].server_count -= 1),
    ("top and captures", |it| {
        it.inspections[0].unmatched_count = 1;
    }),
    ("top and captures", |it| {
        it.inspections[0]
            .warnings
            .push("the signature was already used".into());
    }),
    ("attack status", |it| {
        it.attack_statuses
            .extend([("198.18.0.1".into(), "mitigated".into())]);
    }),
];

#[test]
fn each_checker_detects_its_planted_bugs() {
    for (index, (name, plant_bug)) in BUGS.iter().enumerate() {
        let (_, checker) = *CHECKERS.iter().find(|(other, _)| other == name).unwrap();
        let mut record = Record {
            features: build_record(),
            floods: vec![Flood {
                time: 10_000..20_000,
                agents: 0..SERVERS_PER_SITE,
                site_pps: Vec::new(),
                victim: [198, 18, 0, 1].into(),
                allowlisted_source: [10, 0, 0, 1].into(),
            }],
            ..Record::default()
        };
        let report = run_checker(checker, &record);
        assert!(
            report.assertion_count > 0 && report.violations.is_empty(),
            "{name}: {report:?}"
        );
        plant_bug(&mut record.features);
        let report = run_checker(checker, &record);
        assert!(!report.violations.is_empty(), "{name} misses bug {index}");
    }
}
