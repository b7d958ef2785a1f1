use flooddrop_log::{Genesis, TokenAccess, TokenSpec};
use flooddrop_net::Conditions;

use super::*;
use crate::tests::support::{Fleet, build_rule};

const REVOKED_SERVER: ServerId = ServerId(77);

fn build_machine(operation: &Operation) -> StateMachine {
    let mut machine = StateMachine::default();
    machine.apply(&Command::create_log(
        Genesis::default(),
        1,
        FeatureLevel::V2,
    ));
    apply_operation(&mut machine, operation);
    machine
}

fn apply_operation(machine: &mut StateMachine, operation: &Operation) {
    let state = machine.state();
    let submission = Submission::new(rand::random(), Author::default(), state, operation);
    machine.apply(&Command {
        submissions: vec![submission],
        ..Command::default()
    });
}

fn build_token_creation() -> Operation {
    Operation::CreateToken(TokenSpec {
        name: "alice".into(),
        verifier: TokenVerifier::from_secret("alice"),
        access: TokenAccess::Operator,
        prefixes: Vec::new(),
        ttl: None,
        rule_quota: None,
    })
}

/// Returns a state with the token `alice`.
fn build_base() -> LogState {
    build_machine(&build_token_creation()).state().clone()
}

#[test]
fn agents_that_were_cut_off_do_not_outvote_two_that_have_a_revocation() {
    let base = build_base();
    // Each agent's revisions after `base` and whether it lists the server; the confirmed and unconfirmed counts.
    for (agents, expected) in [
        (
            &[(2, true), (2, true), (1, false), (1, false), (0, false)][..],
            (1, 0),
        ),
        (&[(2, true), (2, true), (9, false)], (1, 0)),
        (&[(9, true), (1, false), (0, false)], (0, 1)),
        (&[(1, true), (1, true), (2, false), (2, false)], (0, 0)),
    ] {
        let answers = agents
            .iter()
            .zip(0..)
            .map(|(&(revision_count, is_listed), number)| AgentRevocations {
                agent: ServerId(number),
                cursor: Cursor {
                    revision: Revision(base.revision().0 + revision_count),
                    ..base.cursor()
                },
                revoked_servers: is_listed.then_some(REVOKED_SERVER).into_iter().collect(),
                tokens: base.iter_unrevoked_tokens().collect(),
                ..AgentRevocations::default()
            });
        let missing = select_revocations(&answers.collect::<Vec<_>>(), &base, 1);
        assert_eq!(
            (missing.confirmed.len(), missing.unconfirmed.len()),
            expected,
            "{agents:?}"
        );
    }
}

/// Returns the first state of an epoch that starts from `machine`.
fn recover_state(machine: &StateMachine, answers: &mut [AgentRevocations]) -> LogState {
    recover_machine(machine, answers).state().clone()
}

fn recover_machine(machine: &StateMachine, answers: &mut [AgentRevocations]) -> StateMachine {
    let fleet = Fleet::new(1, &Conditions::default());
    let config = ReplicaConfig::load(&fleet.get_config_file(0)).unwrap();
    let mut machine = machine.clone();
    mark_forked_answers(answers, &machine);
    add_revocations(&mut machine, 9, answers, &[], &config).unwrap();
    StateMachine::decode(&machine.build_snapshot().encode()).unwrap()
}

#[test]
fn replacement_log_has_the_level_of_the_oldest_agent() {
    let cursor = build_base().cursor();
    let build_answer = |is_outdated| AgentRevocations {
        cursor,
        is_outdated,
        ..AgentRevocations::default()
    };
    for (is_outdated, expected) in [(true, FeatureLevel::V3), (false, FeatureLevel::V4)] {
        let answers = &mut [build_answer(is_outdated), build_answer(false)];
        assert_eq!(
            recover_state(&StateMachine::default(), answers).feature_level(),
            expected
        );
    }
}

fn report_state(state: &LogState) -> AgentRevocations {
    AgentRevocations {
        cursor: state.cursor(),
        time_ms: state.time_ms(),
        revoked_servers: state.revoked_servers().clone(),
        tokens: state.iter_unrevoked_tokens().collect(),
        ..AgentRevocations::default()
    }
}

#[test]
fn token_that_a_leader_with_a_fast_clock_created_stays_revoked() {
    let mut backup = build_machine(&Operation::RaiseFeatureLevel(FeatureLevel::V3));
    // The token's creation time is after the start of epoch 9.
    backup.apply(&Command {
        time_ms: 1000,
        ..Command::default()
    });
    apply_operation(&mut backup, &build_token_creation());
    let mut later = backup.clone();
    let revocation = Operation::RevokeToken("alice".into());
    apply_operation(&mut later, &revocation);
    backup.apply(&Command {
        epoch: 9,
        ..Command::default()
    });
    let missing = select_revocations(&[report_state(later.state())], backup.state(), 1);
    assert_eq!(missing.confirmed, [revocation]);
}

#[test]
#[should_panic(expected = "the second restore revoked the token")]
fn known_bug_second_restore_below_level_3_keeps_the_tokens_that_the_first_one_lost() {
    let older = build_machine(&Operation::SetRevoked(REVOKED_SERVER, false));
    let mut newer = older.clone();
    apply_operation(&mut newer, &build_token_creation());
    let adopted = recover_state(&older, &mut [report_state(newer.state())]);
    let missing = select_revocations(&[report_state(&adopted)], newer.state(), 1);
    assert!(
        missing.confirmed.is_empty(),
        "the second restore revoked the token"
    );
}

/// Returns whether an agent with a confirmed revocation diverges from a log that resumes from a
/// deposed leader, whose uncommitted import took more revisions.
fn recover_from_deposed_leader(level: FeatureLevel, has_answer: bool) -> bool {
    let common = build_machine(&Operation::RaiseFeatureLevel(level));
    let [mut deposed, mut confirmed] = [common.clone(), common.clone()];
    apply_operation(
        &mut deposed,
        &Operation::Import((0..5).map(build_rule).collect()),
    );
    confirmed.apply(&Command {
        time_ms: 3000,
        ..Command::default()
    });
    apply_operation(&mut confirmed, &Operation::SetRevoked(REVOKED_SERVER, true));
    let mut answers = Vec::from_iter(has_answer.then(|| report_state(confirmed.state())));
    let recovered = {
        let mut machine = recover_machine(&deposed, &mut answers);
        machine.apply(&Command {
            epoch: 9,
            ..Command::default()
        });
        machine.state().clone()
    };
    assert!(recovered.includes_cursor(&common.state().cursor()));
    assert_eq!(
        recovered.revoked_servers().contains(&REVOKED_SERVER),
        has_answer
    );
    recovered.has_diverged_from(&confirmed.state().cursor())
}

#[test]
fn agent_diverges_from_a_log_that_reused_its_revisions() {
    assert!(recover_from_deposed_leader(FeatureLevel::V3, true));
    assert!(recover_from_deposed_leader(FeatureLevel::V3, false));
    assert!(recover_from_deposed_leader(FeatureLevel::V2, true));
}

#[test]
#[should_panic(expected = "the divergence was not detected")]
fn known_bug_absent_agent_diverges_from_a_level_2_log_that_reused_its_revisions() {
    let is_diverged = recover_from_deposed_leader(FeatureLevel::V2, false);
    assert!(is_diverged, "the divergence was not detected");
}

#[test]
fn no_position_of_a_recovered_log_counts_as_diverged() {
    let mut machine = build_machine(&Operation::RaiseFeatureLevel(FeatureLevel::V3));
    let mut cursors = Vec::new();
    for number in 0..2500 {
        cursors.push(machine.state().cursor());
        machine.apply(&Command {
            epoch: number / 1200,
            ..Command::default()
        });
        cursors.push(machine.state().cursor());
        apply_operation(
            &mut machine,
            &Operation::Import(vec![build_rule(number); 2]),
        );
    }
    assert!(cursors.iter().all(
        |cursor| machine.state().includes_cursor(cursor) && !machine.has_forked_from(cursor, 0)
    ));
}

#[test]
fn restore_after_a_bootstrap_keeps_only_an_unrevoked_token() {
    for is_revoked in [true, false] {
        let backup = build_machine(&build_token_creation());
        let mut lost = backup.clone();
        if is_revoked {
            apply_operation(&mut lost, &Operation::RevokeToken("alice".into()));
        }
        let adopted = recover_state(&StateMachine::default(), &mut [report_state(lost.state())]);
        let missing = select_revocations(&[report_state(&adopted)], backup.state(), 1);
        assert_eq!(missing.confirmed.len(), usize::from(is_revoked));
    }
}
