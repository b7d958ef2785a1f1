//! Which rules a withdrawal ends, and which match it suppresses.

use std::time::Duration;

use flooddrop_core::{Action, Evidence, FeatureLevel, Match, Mode, PacketHeader, RuleId, SiteId};
use flooddrop_log::{Operation, Proposal, RuleSpec};

use crate::fixture::*;

fn build_local_withdrawal() -> Operation {
    Operation::Suppress(RuleId::Local(9), NARROW_MATCH.parse().unwrap())
}

#[test]
fn a_covering_rule_is_suppressed_only_at_level_1() {
    for (level, is_suppressed) in [(FeatureLevel::V1, true), (FeatureLevel::V2, false)] {
        let mut log = TestLog::with_level(build_policy(), level);
        let id = get_rule_id(log.execute_operation(&build_proposal(WIDE_MATCH)));
        log.execute_operation(&build_local_withdrawal()).unwrap();
        assert_eq!(log.state().rules().get(id), None);
        let reply = log.execute_operation(&build_proposal("dst_addr=198.18.0.2 protocol=udp"));
        assert_eq!(reply.is_err(), is_suppressed, "level {level}");
    }
}

#[test]
fn a_withdrawal_ends_a_wider_rule_that_only_overlaps_it() {
    for is_local in [false, true] {
        let mut log = TestLog::new(build_policy());
        let [id, _] = [NARROW_MATCH, OVERLAPPING_MATCH]
            .map(|text| get_rule_id(log.execute_operation(&build_proposal(text))));
        let operation = if is_local {
            build_local_withdrawal()
        } else {
            Operation::Withdraw(id)
        };
        log.execute_operation(&operation).unwrap();
        let state = log.state();
        assert_eq!((state.rules().len(), state.suppressions().len()), (0, 1));
    }
}

#[test]
fn an_updated_automatic_rule_is_suppressed_once_it_stops_dropping() {
    for (mode, expected_after_update) in [(Mode::Enforce, 0), (Mode::Observe, 1)] {
        let mut log = TestLog::new(build_policy());
        let proposal = Proposal {
            evidence: Some(std::sync::Arc::default()),
            ..Proposal::new(NARROW_MATCH.parse().unwrap())
        };
        let spec = RuleSpec {
            mode,
            ..RuleSpec::new(Action::Drop, proposal.matcher.clone())
        };
        let id = get_rule_id(log.execute_operation(&Operation::Propose(proposal)));
        log.execute_operation(&Operation::Update(id, spec)).unwrap();
        assert_eq!(log.state().suppressions().len(), expected_after_update);
        assert_eq!(log.state().rules().len(), 1);
        log.execute_operation(&Operation::Withdraw(id)).unwrap();
        assert!(log.state().suppressions().contains_key(&id));
    }
}

fn build_spec(match_text: &str) -> RuleSpec {
    RuleSpec::new(Action::Drop, match_text.parse().unwrap())
}

fn list_suppressed_matches(log: &TestLog) -> Vec<Match> {
    let suppressions = log.state().suppressions().values();
    suppressions.map(|entry| entry.matcher.clone()).collect()
}

#[test]
fn a_weakened_automatic_rule_is_suppressed_until_it_expires_or_is_restored() {
    let derived = build_spec(NARROW_MATCH);
    for mut spec in [
        build_spec(&format!("{NARROW_MATCH} length=100-200")),
        RuleSpec {
            sites: [SiteId(1)].into(),
            ..derived.clone()
        },
    ] {
        let mut log = TestLog::new(build_policy());
        let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
        spec.ttl = Some(Duration::from_secs(5));
        for (spec, expected_count) in [(&spec, 1), (&derived, 0), (&spec, 1)] {
            log.execute_operation(&Operation::Update(id, spec.clone()))
                .unwrap();
            assert_eq!(
                list_suppressed_matches(&log),
                vec![derived.matcher.clone(); expected_count]
            );
        }
        log.advance_time_ms(5000);
        assert_eq!(log.state().rules().len(), 0);
        assert_eq!(list_suppressed_matches(&log), []);
    }
}

#[test]
fn the_withdrawal_of_a_widened_rule_suppresses_only_its_derived_match() {
    let mut log = TestLog::new(build_policy());
    let [id, other_id] = [NARROW_MATCH, "dst_addr=198.18.0.2 protocol=udp"]
        .map(|text| get_rule_id(log.execute_operation(&build_proposal(text))));
    log.execute_operation(&Operation::Update(id, build_spec(WIDE_MATCH)))
        .unwrap();
    assert_eq!(list_suppressed_matches(&log), []);
    log.execute_operation(&Operation::Withdraw(id)).unwrap();
    assert_eq!(
        list_suppressed_matches(&log),
        [NARROW_MATCH.parse().unwrap()]
    );
    assert!(log.state().rules().get(other_id).is_some());
}

#[test]
fn a_rule_whose_local_copies_have_ended_is_withdrawn_without_a_suppression() {
    for (action, mode, is_cleared) in [
        (Action::Allow, Mode::Enforce, false),
        (Action::Allow, Mode::Enforce, true),
        (Action::Drop, Mode::Observe, true),
    ] {
        let mut log = TestLog::new(build_policy());
        let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
        let spec = RuleSpec {
            action,
            mode,
            ..build_spec(NARROW_MATCH)
        };
        log.execute_operation(&Operation::Update(id, spec)).unwrap();
        if is_cleared {
            log.execute_operation(&Operation::ClearSuppression(None))
                .unwrap();
        }
        log.execute_operation(&Operation::Withdraw(id)).unwrap();
        assert_eq!(list_suppressed_matches(&log), []);
    }
}

#[test]
fn a_rule_that_was_updated_at_level_2_is_suppressed_only_if_it_matches_its_flood() {
    for (match_text, expected_count) in [
        ("dst_addr=198.18.0.1 protocol=udp", 1),
        ("dst_addr=198.18.0.1 src_addr=192.0.2.0/24", 0),
        (WIDE_MATCH, 0),
    ] {
        let mut log = TestLog::with_level(build_policy(), FeatureLevel::V2);
        let mut proposal = Proposal::new("dst_addr=198.18.0.1 protocol=udp".parse().unwrap());
        let evidence = Evidence {
            victim: proposal.matcher.dst_addr,
            example_headers: vec![PacketHeader::new([198, 18, 0, 1].into(), 17)],
            ..Evidence::default()
        };
        proposal.evidence = Some(evidence.into());
        let id = get_rule_id(log.execute_operation(&Operation::Propose(proposal)));
        for operation in [
            Operation::Update(id, build_spec(match_text)),
            Operation::RaiseFeatureLevel(FeatureLevel::V3),
            Operation::Withdraw(id),
        ] {
            log.execute_operation(&operation).unwrap();
        }
        assert_eq!(
            log.state().suppressions().len(),
            expected_count,
            "{match_text}"
        );
    }
}

#[test]
fn a_retracted_rule_expires_unless_a_site_renews_it() {
    for is_renewed in [false, true] {
        let mut log = TestLog::new(build_policy());
        let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
        log.execute_operation(&Operation::Retract(id)).unwrap();
        log.advance_time_ms(1400);
        // A second retraction does not postpone the expiry.
        log.execute_operation(&Operation::Retract(id)).unwrap();
        if is_renewed {
            let reply = log.execute_at_site(7, &build_proposal(NARROW_MATCH));
            assert_eq!(get_rule_id(reply), id);
        }
        log.advance_time_ms(200);
        assert_eq!(log.state().rules().get(id).is_some(), is_renewed);
        assert!(log.state().suppressions().is_empty());
    }
}

#[test]
fn a_retraction_changes_no_operators_rule_and_no_log_below_level_4() {
    let mut log = TestLog::new(build_policy());
    let id = get_rule_id(log.execute_operation(&build_create(1)));
    let revision = log.state().revision();
    log.execute_operation(&Operation::Retract(id)).unwrap();
    assert_eq!(log.state().revision(), revision);

    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V3);
    let id = get_rule_id(log.execute_operation(&build_proposal(NARROW_MATCH)));
    log.execute_operation(&Operation::Retract(id)).unwrap_err();
}
