//! Each checker accepts a correct record, and rejects it once a bug is planted.

use std::net::Ipv4Addr;

use crate::checkers::{Checker, durability, filtering, ordering, run_checker, timeliness};
use crate::observer::ALLOWLISTED_SOURCE;
use crate::record::{
    Acknowledgement, Addresses, Disk, Event, Fault, FaultKind, Flood, InvalidWrite, Observation,
    Operation, Probe, Process, Record, Rule, Write,
};

const SOURCE: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const NEW_ALLOWLISTED_SOURCE: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 2);
const VICTIM: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);

fn build_rule(version: u64) -> Rule {
    Rule {
        id: "g1".into(),
        version,
        scope: "global".into(),
        action: "drop".into(),
        addresses: Addresses {
            protocol: None,
            src_addr: Some(SOURCE.to_string()),
            dst_addr: None,
        },
    }
}

/// One rule is created, updated and withdrawn in revisions 1 to 3, at 10, 20 and 30 s. The agent
/// drops a flood, whose rule the log refuses, and restarts with an old disk at 31 s.
fn build_record() -> Record {
    let id = || "g1".to_owned();
    let changes = [
        ("create", Operation::Drop { ttl_s: None }),
        ("update", Operation::Update { id: id() }),
        ("withdraw", Operation::Withdraw { id: id() }),
    ];
    let (mut process, mut writes) = (Process::default(), Vec::new());
    for ((kind, operation), revision) in changes.into_iter().zip(1..) {
        let time_ms = revision * 10_000;
        writes.push(Write {
            time: time_ms - 100..time_ms + 1,
            idempotency_key: revision,
            operation,
            source: SOURCE,
            attempt_count: 1,
            agent: 0,
            status: 200,
            acknowledgement: Some(Acknowledgement {
                id: id(),
                version: revision,
                revision,
            }),
        });
        process.events.push(Event {
            sequence: revision,
            time_unix_ms: time_ms,
            kind: kind.into(),
            revision: Some(revision),
            rule: Some(build_rule(revision)),
            rules: Vec::new(),
        });
        process.observations.push(Observation {
            time: time_ms + 100..time_ms + 110,
            is_ready: true,
            revision,
            rules: Vec::from_iter((kind != "withdraw").then(|| build_rule(revision))),
            dropped: vec![Probe::Flood(VICTIM)],
            passed: Vec::new(),
        });
    }
    let mut refused_rule = Rule::default();
    refused_rule.addresses.dst_addr = Some(VICTIM.to_string());
    process.events.push(Event {
        sequence: 4,
        time_unix_ms: 30_200,
        kind: "refuse".into(),
        rule: Some(refused_rule),
        ..Event::default()
    });
    let restarted = Process {
        observations: vec![Observation {
            time: 31_000..31_010,
            ..Observation::default()
        }],
        ..Process::default()
    };
    Record {
        rule_limit: 1,
        agents: vec![vec![process, restarted]],
        writes,
        faults: vec![Fault {
            time: 30_600..30_900,
            kind: FaultKind::Restart(Disk::Restored),
            nodes: vec![0],
        }],
        floods: vec![Flood {
            time: 17_000..30_500,
            agents: 0..1,
            site_pps: Vec::new(),
            victim: VICTIM,
            allowlisted_source: NEW_ALLOWLISTED_SOURCE,
        }],
        ..Record::default()
    }
}

/// Revision 0 is the observation after the restart.
fn get_observation(record: &mut Record, revision: u64) -> &mut Observation {
    let mut observations = record.agents[0]
        .iter_mut()
        .flat_map(|process| &mut process.observations);
    observations
        .find(|observation| observation.revision == revision)
        .unwrap()
}

#[track_caller]
fn assert_caught(checker: Checker, plant_bug: impl FnOnce(&mut Record)) {
    let mut record = build_record();
    assert_eq!(run_checker(checker, &record).violations, [""; 0]);
    plant_bug(&mut record);
    assert_ne!(run_checker(checker, &record).violations, [""; 0]);
}

#[test]
fn acknowledgement_without_a_majority_is_caught() {
    assert_caught(durability::check_majority, |record| {
        record.faults.push(Fault {
            time: 19_000..21_000,
            kind: FaultKind::NoMajority,
            nodes: Vec::new(),
        });
    });
}

#[test]
fn lost_write_is_caught() {
    assert_caught(durability::check_durability, |record| {
        get_observation(record, 1).rules.clear();
    });
    assert_caught(durability::check_durability, |record| {
        get_observation(record, 2).rules[0].version = 1;
    });
}

#[test]
fn reused_revision_is_caught() {
    assert_caught(durability::check_agreement, |record| {
        get_observation(record, 3).revision = 2;
    });
}

#[test]
fn reordered_version_is_caught() {
    assert_caught(ordering::check_version_order, |record| {
        record.agents[0][0].events.swap(0, 1);
    });
}

#[test]
fn resurrected_rule_is_caught() {
    assert_caught(ordering::check_no_resurrection, |record| {
        get_observation(record, 0).rules.push(build_rule(2));
    });
    assert_caught(ordering::check_no_resurrection, |record| {
        get_observation(record, 0)
            .dropped
            .push(Probe::Source(SOURCE));
    });
}

#[test]
fn surviving_local_copy_is_caught() {
    assert_caught(ordering::check_suppression, |record| {
        record.writes[1].operation = Operation::Suppress { id: "l1".into() };
        record.writes[1].source = VICTIM;
    });
}

#[test]
fn skipped_revision_is_caught() {
    assert_caught(ordering::check_no_gaps, |record| {
        record.agents[0][0].events[2].revision = Some(4);
    });
}

#[test]
fn ignored_intact_disk_is_caught() {
    assert_caught(ordering::check_rules_kept, |record| {
        record.agents[0][1].has_intact_disk = true;
    });
}

#[test]
fn ready_agent_without_the_rules_is_caught() {
    assert_caught(ordering::check_readiness, |record| {
        get_observation(record, 0).is_ready = true;
    });
}

#[test]
fn allowlist_entry_that_a_restart_lost_is_caught() {
    assert_caught(filtering::check_allowlist, |record| {
        let source = NEW_ALLOWLISTED_SOURCE;
        (record.writes[2].operation, record.writes[2].source) = (Operation::Allow, source);
        get_observation(record, 0)
            .dropped
            .push(Probe::Source(source));
    });
}

#[test]
fn late_convergence_is_caught() {
    assert_caught(timeliness::check_convergence, |record| {
        get_observation(record, 3).revision = 1;
    });
    // Changes that no client requested, and two replicas that fail just before the deadline.
    assert_caught(timeliness::check_convergence, |record| {
        record.writes.clear();
        record.faults.extend([1, 2].map(|replica| Fault {
            time: 27_000..29_000,
            kind: FaultKind::Restart(Disk::Intact),
            nodes: vec![replica],
        }));
        get_observation(record, 3).revision = 1;
    });
}

#[test]
fn unavailable_log_is_caught() {
    assert_caught(timeliness::check_availability, |record| {
        record.writes[1].status = 503;
    });
}

#[test]
fn late_drop_is_caught() {
    assert_caught(timeliness::check_time_to_drop, |record| {
        get_observation(record, 2).passed.push(Probe::Flood(VICTIM));
    });
}

#[test]
fn late_allowlist_is_caught() {
    assert_caught(filtering::check_allowlist, |record| {
        get_observation(record, 0)
            .dropped
            .push(Probe::Source(ALLOWLISTED_SOURCE));
    });
    assert_caught(filtering::check_allowlist, |record| {
        let source = NEW_ALLOWLISTED_SOURCE;
        (record.writes[2].operation, record.writes[2].source) = (Operation::Allow, source);
        get_observation(record, 3).dropped.push(Probe::Allowlisted {
            source,
            victim: VICTIM,
        });
    });
}

#[test]
fn exceeded_limit_and_enforced_refusal_are_caught() {
    assert_caught(filtering::check_rule_limit, |record| record.rule_limit = 0);
    assert_caught(filtering::check_rule_limit, |record| {
        (record.writes[0].status, record.writes[0].acknowledgement) = (409, None);
    });
}

#[test]
fn not_found_reply_for_a_live_rule_is_caught() {
    assert_caught(filtering::check_rule_limit, |record| {
        // The rule expires, but only after the reply.
        record.agents[0][0].events[2].kind = "expire".into();
        let write = &mut record.writes[1];
        write.operation = Operation::Suppress { id: "g1".into() };
        (write.status, write.acknowledgement) = (404, None);
    });
}

#[test]
fn silently_lost_rule_is_caught() {
    assert_caught(filtering::check_no_silent_loss, |record| {
        get_observation(record, 2).rules.clear();
    });
    assert_caught(filtering::check_published_or_refused, |record| {
        record.agents[0][0].events.truncate(3);
    });
    // Another site has a rule for the victim's prefix, but it does not match this flood.
    assert_caught(filtering::check_published_or_refused, |record| {
        record.agents[0][0].events.truncate(3);
        let observation = get_observation(record, 2);
        observation.rules[0].addresses.dst_addr = Some("198.18.0.0/16".into());
        observation.dropped.clear();
        record.agents.push(record.agents[0].clone());
    });
}

#[test]
fn dropped_legitimate_packet_is_caught() {
    assert_caught(filtering::check_verdicts, |record| {
        get_observation(record, 2)
            .dropped
            .push(Probe::Legitimate(VICTIM));
    });
}

#[test]
fn duplicated_write_is_caught() {
    assert_caught(durability::check_idempotency, |record| {
        get_observation(record, 2).rules[0].id = "g2".into();
    });
}

#[test]
fn applied_unauthorized_write_is_caught() {
    assert_caught(filtering::check_invalid_input, |record| {
        record.invalid_writes.push(InvalidWrite {
            source: SOURCE,
            expected_status: 401,
            status: 401,
        });
    });
}
