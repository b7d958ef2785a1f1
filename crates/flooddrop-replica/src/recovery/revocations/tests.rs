use flooddrop_core::Revision;
use flooddrop_log::{Genesis, StateMachine, TokenAccess, TokenSpec};

use super::*;

const REVOKED_SERVER: ServerId = ServerId(77);

/// Returns a state with the token `alice`.
fn build_base() -> LogState {
    let mut machine = StateMachine::default();
    machine.apply(&Command::create_log(
        Genesis::default(),
        1,
        FeatureLevel::V2,
    ));
    let creation = Operation::CreateToken(TokenSpec {
        name: "alice".into(),
        verifier: TokenVerifier::from_secret("alice"),
        access: TokenAccess::Operator,
        prefixes: Vec::new(),
        ttl: None,
    });
    let submission = Submission::new(9, Author::default(), machine.state(), &creation);
    machine.apply(&Command {
        submissions: vec![submission],
        ..Command::default()
    });
    machine.state().clone()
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
