use flooddrop_core::{Action, Revision};
use flooddrop_log::{Genesis, RuleSpec, StateMachine, TokenAccess, TokenSpec};
use flooddrop_net::Conditions;

use super::*;
use crate::tests::support::Fleet;

const REVOKED_SERVER: ServerId = ServerId(77);

fn build_machine(operation: &Operation) -> StateMachine {
    let mut machine = StateMachine::default();
    machine.apply(&Command::create_log(
        Genesis::default(),
        1,
        FeatureLevel::V2,
    ));
    let submission = Submission::new(9, Author::default(), machine.state(), operation);
    machine.apply(&Command {
        submissions: vec![submission],
        ..Command::default()
    });
    machine
}

/// Returns a state with the token `alice`.
fn build_base() -> LogState {
    let creation = Operation::CreateToken(TokenSpec {
        name: "alice".into(),
        verifier: TokenVerifier::from_secret("alice"),
        access: TokenAccess::Operator,
        prefixes: Vec::new(),
        ttl: None,
    });
    build_machine(&creation).state().clone()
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
                ..AgentRevocations::default()
            });
        let missing = select_revocations(&mut answers.collect::<Vec<_>>(), &base, 1);
        assert_eq!(
            (missing.confirmed.len(), missing.unconfirmed.len()),
            expected,
            "{agents:?}"
        );
    }
}

#[test]
fn history_of_an_earlier_release_gives_the_revocations_after_the_backup() {
    let base = build_base();
    let revocations = [
        Operation::SetRevoked(REVOKED_SERVER, true),
        Operation::RevokeToken("alice".into()),
    ];
    for (notes, expected) in [
        (
            &[
                (53, "token alice was revoked"),
                (52, "server 5 was reinstated"),
                (51, "server 5 was revoked"),
                (50, "server 77 was revoked"),
            ][..],
            &revocations[..],
        ),
        (
            &[
                (50, "token bob was revoked"),
                (2, "token alice was revoked"),
                (1, "server 77 was revoked"),
            ],
            &[],
        ),
    ] {
        let entries = notes.iter().map(|&(revision, message): &(u64, _)| {
            let note = ("revocation", message, [None::<()>; 3]);
            (revision, 0_u64, Some(revision), 3_u32, note)
        });
        let frame = postcard::to_vec(&(entries.collect::<Vec<_>>(), ServerId(0))).unwrap();
        let mut history = AgentHistory(Vec::new());
        history.append_page(&frame).unwrap();
        let answer = AgentRevocations {
            history: Some(history),
            ..AgentRevocations::default()
        };
        assert_eq!(
            select_revocations(&mut [answer], &base, 1).confirmed,
            expected
        );
    }
}

/// Returns the first state of an epoch that starts from `machine`.
fn recover_state(machine: &StateMachine, answers: &mut [AgentRevocations]) -> LogState {
    let fleet = Fleet::new(1, &Conditions::default());
    let config = ReplicaConfig::load(&fleet.get_config_file(0)).unwrap();
    let (state, _) =
        add_revocations(machine.build_snapshot().encode(), 9, answers, &config).unwrap();
    StateMachine::decode(&state).unwrap().state().clone()
}

#[test]
fn replacement_log_has_the_level_of_the_oldest_agent() {
    let cursor = build_base().cursor();
    let build_answer = |cursor, tokens| AgentRevocations {
        cursor,
        tokens,
        ..AgentRevocations::default()
    };
    for (oldest, expected) in [
        (build_answer(Cursor::default(), None), FeatureLevel::V1),
        (build_answer(cursor, None), FeatureLevel::V2),
        (build_answer(cursor, Some([].into())), FeatureLevel::V3),
    ] {
        let answers = &mut [oldest, build_answer(cursor, Some([].into()))];
        assert_eq!(
            recover_state(&StateMachine::default(), answers).feature_level(),
            expected
        );
    }
}

#[test]
#[should_panic(expected = "the expired rule was restored")]
fn known_bug_rule_that_has_expired_since_the_backup_is_not_restored() {
    let machine = build_machine(&Operation::Create(RuleSpec {
        ttl: Some(Duration::from_secs(20)),
        ..RuleSpec::new(Action::Drop, "src_addr=192.0.2.1".parse().unwrap())
    }));
    let mut later = machine.clone();
    later.apply(&Command {
        time_ms: 30_000,
        ..Command::default()
    });
    assert!(later.state().rules().is_empty());
    let answer = AgentRevocations {
        cursor: later.state().cursor(),
        ..AgentRevocations::default()
    };
    let state = recover_state(&machine, &mut [answer]);
    assert!(state.rules().is_empty(), "the expired rule was restored");
}
