//! Named tokens, through a relay and the leader.

use std::time::Duration;

use flooddrop_core::{
    Action, Digest, FeatureLevel, Mode, RuleId, ServerId, Signature, SimulatedStreamKey,
    StreamSigner,
};
use flooddrop_log::{
    Command, MAX_TOKENS, Operation, Proposal, RefusalKind, Reply, Request, RuleSpec, TokenAccess,
    TokenSpec, TokenVerifier,
};

use crate::fixture::*;
use crate::fleet::Fleet;

pub(crate) const SECRET: &str = "secret-of-the-named-token";

pub(crate) fn build_spec() -> TokenSpec {
    TokenSpec {
        name: "on-call".into(),
        verifier: TokenVerifier::from_secret(SECRET),
        access: TokenAccess::Operator,
        prefixes: Vec::new(),
        ttl: None,
        rule_quota: None,
    }
}

fn start_fleet(spec: TokenSpec) -> Fleet {
    let mut fleet = Fleet::start(1, 6);
    fleet
        .execute_operation(0, Operation::CreateToken(spec))
        .unwrap();
    fleet.wait_until_current(Duration::from_secs(1));
    fleet
}

fn execute_with_token(fleet: &mut Fleet, operation: Operation) -> Reply {
    let index = fleet.rank_agents(0)[5];
    let request = Request {
        token: Some(SECRET.into()),
        user: Some("claimed".into()),
        ..operation.into()
    };
    let id = fleet.agents[index].client.submit(fleet.now, request);
    fleet.wait_for_reply(index, id)
}

#[track_caller]
fn assert_unauthorized(fleet: &mut Fleet, operation: Operation) {
    assert_eq!(
        get_refusal_kind(execute_with_token(fleet, operation)),
        RefusalKind::Unauthorized
    );
}

#[test]
fn a_write_records_the_token_name_until_the_token_is_revoked() {
    let mut fleet = start_fleet(build_spec());
    let id = get_rule_id(execute_with_token(&mut fleet, build_create(1)));
    let author = fleet
        .leader_state()
        .rules()
        .get(id)
        .unwrap()
        .decode()
        .author;
    assert_eq!(author.token.as_deref(), Some("on-call"));
    assert_unauthorized(
        &mut fleet,
        Operation::CreateToken(TokenSpec {
            name: "copy".into(),
            ..build_spec()
        }),
    );
    // The first write is admitted before the revocation is committed.
    fleet.submit_operation(0, Operation::RevokeToken("on-call".into()));
    fleet.run_for(Duration::from_millis(50));
    for _ in 0..2 {
        assert_unauthorized(&mut fleet, build_create(2));
    }
}

#[test]
fn an_expired_or_read_only_token_cannot_write() {
    let mut fleet = start_fleet(TokenSpec {
        ttl: Some(Duration::from_secs(3)),
        ..build_spec()
    });
    execute_with_token(&mut fleet, build_create(1)).unwrap();
    fleet.run_for(Duration::from_secs(3));
    assert_unauthorized(&mut fleet, build_create(2));
    let read_only = Operation::CreateToken(TokenSpec {
        access: TokenAccess::ReadOnly,
        ..build_spec()
    });
    fleet.execute_operation(0, read_only.clone()).unwrap();
    assert_eq!(
        get_refusal_kind(fleet.execute_operation(0, read_only)),
        RefusalKind::Invalid
    );
    assert_unauthorized(&mut fleet, build_create(2));
}

#[test]
fn a_confined_token_changes_nothing_outside_its_prefixes() {
    let mut fleet = start_fleet(TokenSpec {
        prefixes: vec!["198.18.0.0/28".parse().unwrap()],
        ..build_spec()
    });
    let build_feed = |index| Operation::ReplaceFeed {
        name: "bots".into(),
        rules: vec![build_drop_spec(index)],
    };
    let outside_id = get_rule_id(fleet.execute_operation(0, build_proposal(WIDE_MATCH)));
    fleet.execute_operation(0, build_feed(16)).unwrap();
    let inside_id = get_rule_id(execute_with_token(&mut fleet, build_create(15)));
    for operation in [
        build_create(16),
        build_import(17),
        build_feed(1),
        Operation::Update(inside_id, build_drop_spec(16)),
        Operation::Update(outside_id, build_drop_spec(1)),
        Operation::Withdraw(outside_id),
        Operation::Suppress(RuleId::Local(1), NARROW_MATCH.parse().unwrap()),
        Operation::ClearSuppression(None),
        Operation::SetPolicy {
            policy: build_policy().into(),
            if_match: None,
        },
        Operation::SetRevoked(ServerId(99), true),
    ] {
        assert_unauthorized(&mut fleet, operation);
    }
    execute_with_token(&mut fleet, Operation::Withdraw(inside_id)).unwrap();
}

#[test]
fn a_confined_token_ends_no_overlapping_rule_outside_its_prefixes() {
    let mut fleet = start_fleet(TokenSpec {
        prefixes: vec!["198.18.0.0/28".parse().unwrap()],
        ..build_spec()
    });
    let [inside_id, _, disjoint_id] = [
        NARROW_MATCH,
        OVERLAPPING_MATCH,
        "dst_addr=198.18.0.1 protocol=tcp",
    ]
    .map(|text| get_rule_id(fleet.execute_operation(0, build_proposal(text))));
    for operation in [
        Operation::Withdraw(inside_id),
        Operation::Suppress(RuleId::Local(1), NARROW_MATCH.parse().unwrap()),
    ] {
        assert_unauthorized(&mut fleet, operation);
    }
    execute_with_token(&mut fleet, Operation::Withdraw(disjoint_id)).unwrap();
}

#[test]
fn a_relay_sees_no_secret_and_cannot_alter_a_signed_request() {
    let mut fleet = start_fleet(build_spec());
    fleet.network.corrupt_frame = Some(Box::new(|frame| {
        let find_text = |text: &str| {
            frame
                .windows(text.len())
                .position(|window| window == text.as_bytes())
        };
        assert_eq!(find_text(SECRET), None);
        let mut altered = frame.to_vec();
        if let Some(index) = find_text("claimed") {
            altered[index] = b'C';
        }
        altered.into()
    }));
    assert_unauthorized(&mut fleet, build_create(1));
}

#[test]
fn a_revoked_secret_writes_nothing_once_its_name_is_reused() {
    let mut fleet = start_fleet(build_spec());
    let successor = TokenSpec {
        verifier: TokenVerifier::from_secret("another secret"),
        ..build_spec()
    };
    fleet.submit_operation(0, Operation::RevokeToken("on-call".into()));
    fleet.submit_operation(0, Operation::CreateToken(successor));
    fleet.run_for(Duration::from_millis(50));
    assert_unauthorized(&mut fleet, build_create(1));
}

#[test]
fn a_refusal_is_short_however_many_prefixes_the_token_has() {
    let prefixes = (0..256).filter_map(|index| build_host_match(index).dst_addr);
    let mut fleet = start_fleet(TokenSpec {
        prefixes: prefixes.collect(),
        ..build_spec()
    });
    let refusal = execute_with_token(&mut fleet, build_create(256)).unwrap_err();
    assert!(
        refusal.message.len() < 200 && refusal.message.ends_with("198.18.1.0"),
        "{refusal}"
    );
}

#[test]
fn a_write_is_confirmed_while_the_server_key_is_rotated() {
    struct RotatedKey;

    impl StreamSigner for RotatedKey {
        fn sign_digest(&self, digest: &Digest) -> Signature {
            SimulatedStreamKey::default().sign_digest(digest)
        }

        fn derive_server_key(&self, _: ServerId) -> [u8; 32] {
            [1; 32]
        }
    }

    let mut fleet = start_fleet(build_spec());
    fleet.signer = std::sync::Arc::new(RotatedKey);
    fleet.restart_replicas(
        &build_genesis(build_policy()),
        &fleet.copy_leader_machine(),
        0,
    );
    fleet.run_for(Duration::from_secs(3));
    execute_with_token(&mut fleet, build_create(1)).unwrap();
}

#[test]
fn expiry_follows_a_corrected_wall_clock() {
    let mut fleet = start_fleet(TokenSpec {
        ttl: Some(Duration::from_hours(1)),
        ..build_spec()
    });
    for (error_ms, is_valid) in [(7_200_000, false), (0, true)] {
        fleet.replicas[0]
            .set_wall_clock(fleet.now, START_UNIX_MS + fleet.now.as_millis() + error_ms);
        assert_eq!(
            execute_with_token(&mut fleet, build_create(1)).is_ok(),
            is_valid
        );
    }
}

#[test]
fn an_expired_token_gives_way_in_a_full_table() {
    let mut log = TestLog::new(build_policy());
    let spec = TokenSpec {
        ttl: Some(Duration::from_secs(1)),
        ..build_spec()
    };
    let build_creation = |index: usize| {
        Operation::CreateToken(TokenSpec {
            name: index.to_string().into(),
            ..spec.clone()
        })
    };
    let submissions = (0..MAX_TOKENS)
        .map(|index| log.prepare_submission(0, &build_creation(index)))
        .collect();
    log.apply_command(&Command {
        submissions,
        ..Command::default()
    });
    log.execute_operation(&build_creation(MAX_TOKENS))
        .unwrap_err();
    log.advance_time_ms(1000);
    log.execute_operation(&build_creation(MAX_TOKENS)).unwrap();
    assert_eq!(log.state().tokens().len(), MAX_TOKENS);
}

#[test]
fn a_confined_token_ends_no_wider_rule_through_an_updated_automatic_rule() {
    let mut fleet = start_fleet(TokenSpec {
        prefixes: vec!["198.18.0.0/28".parse().unwrap()],
        ..build_spec()
    });
    let spec = RuleSpec::new(Action::Drop, NARROW_MATCH.parse().unwrap());
    let proposal = Proposal {
        evidence: Some(std::sync::Arc::default()),
        ..Proposal::new(spec.matcher.clone())
    };
    let id = get_rule_id(fleet.execute_operation(0, Operation::Propose(proposal)));
    execute_with_token(&mut fleet, Operation::Update(id, spec.clone())).unwrap();
    let wider_id = get_rule_id(fleet.execute_operation(0, build_proposal(WIDE_MATCH)));
    let observed_spec = RuleSpec {
        mode: Mode::Observe,
        ..spec
    };
    for operation in [
        Operation::Withdraw(id),
        Operation::Update(id, observed_spec),
    ] {
        assert_unauthorized(&mut fleet, operation);
    }
    assert!(fleet.leader_state().rules().get(wider_id).is_some());
}

fn execute_as_token(log: &mut TestLog, operation: &Operation) -> Reply {
    let mut submission = log.prepare_submission(0, operation);
    submission.author.token = Some("on-call".into());
    let submissions = vec![submission];
    log.apply_command(&Command {
        submissions,
        ..Command::default()
    })
    .remove(0)
}

#[test]
fn quota_counts_every_way_to_gain_a_rule() {
    let mut log = TestLog::new(build_policy());
    let spec = TokenSpec {
        rule_quota: Some(3),
        ..build_spec()
    };
    log.execute_operation(&Operation::CreateToken(spec))
        .unwrap();
    let build_feed = |indexes: std::ops::Range<_>| Operation::ReplaceFeed {
        name: "bots".into(),
        rules: indexes.map(build_drop_spec).collect(),
    };
    let operators_id = get_rule_id(log.execute_operation(&build_create(9)));
    let own_id = get_rule_id(execute_as_token(&mut log, &build_create(1)));
    execute_as_token(&mut log, &build_feed(2..4)).unwrap();
    let allow_spec = RuleSpec {
        action: Action::Allow,
        ..build_drop_spec(5)
    };
    for operation in [
        build_create(5),
        Operation::Create(allow_spec),
        Operation::Import(vec![build_drop_spec(5)]),
        Operation::Update(operators_id, build_drop_spec(5)),
        build_feed(2..5),
        Operation::ImportWithFeeds {
            rules: Vec::new(),
            feeds: [("bots".into(), vec![build_drop_spec(5)])].into(),
        },
    ] {
        let refusal_kind = get_refusal_kind(execute_as_token(&mut log, &operation));
        assert_eq!(refusal_kind, RefusalKind::RuleLimit, "{operation:?}");
    }
    for operation in [
        Operation::Update(own_id, build_drop_spec(6)),
        build_feed(7..9),
        Operation::Withdraw(own_id),
        build_create(5),
    ] {
        execute_as_token(&mut log, &operation).unwrap();
    }
}

#[test]
fn token_above_its_default_quota_keeps_its_rules_at_level_4() {
    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V3);
    let spec = TokenSpec {
        prefixes: vec!["198.18.0.0/15".parse().unwrap()],
        ..build_spec()
    };
    for unavailable in [
        TokenSpec {
            rule_quota: Some(5),
            ..spec.clone()
        },
        TokenSpec {
            access: TokenAccess::ReadOnly,
            ..spec.clone()
        },
    ] {
        let refusal = log
            .execute_operation(&Operation::CreateToken(unavailable))
            .unwrap_err();
        assert!(
            refusal.message.contains("needs feature level 4"),
            "{refusal}"
        );
    }
    log.execute_operation(&Operation::CreateToken(spec))
        .unwrap();
    let rule = RuleSpec::new(Action::Drop, NARROW_MATCH.parse().unwrap());
    let import = Operation::Import(vec![rule.clone(); 1001]);
    let id = get_rule_id(execute_as_token(&mut log, &import));
    log.execute_operation(&Operation::RaiseFeatureLevel(FeatureLevel::V4))
        .unwrap();
    execute_as_token(&mut log, &Operation::Update(id, rule.clone())).unwrap();
    let refusal_kind = get_refusal_kind(execute_as_token(&mut log, &Operation::Create(rule)));
    assert_eq!(
        (refusal_kind, log.state().rules().len()),
        (RefusalKind::RuleLimit, 1001)
    );
}

#[test]
fn an_import_above_the_quota_is_not_streamed_and_its_room_is_bounded() {
    let mut fleet = start_fleet(TokenSpec {
        rule_quota: Some(1000),
        ..build_spec()
    });
    let revision = fleet.leader_state().revision();
    let reply = execute_with_token(&mut fleet, build_import(90_000));
    assert_eq!(get_refusal_kind(reply), RefusalKind::RuleLimit);
    assert!(fleet.leader_state().revision().0 <= revision.0 + 3);
    // A list of few rules passes the check of its length.
    let long_spec = RuleSpec {
        sites: (20_000..21_024).map(flooddrop_core::SiteId).collect(),
        ..build_drop_spec(0)
    };
    let import = Operation::Import(vec![long_spec; 1000]);
    let refusal = execute_with_token(&mut fleet, import).unwrap_err();
    assert!(
        refusal.message.contains("2097152 bytes for this token"),
        "{refusal}"
    );
    // No retry can succeed, and the refused parts must not keep out the next import.
    assert_eq!(refusal.kind, RefusalKind::RuleLimit);
    let reply = execute_with_token(&mut fleet, build_import(5000));
    assert!(reply.unwrap_err().message.contains("5000 more"));
}

#[test]
fn a_token_above_its_quota_can_upload_its_feed_again() {
    let mut fleet = start_fleet(build_spec());
    let build_entry = |index| RuleSpec {
        action: Action::Allow,
        ..build_drop_spec(index)
    };
    let feed = Operation::ReplaceFeed {
        name: "partners".into(),
        rules: (0..180_000).map(build_entry).collect(),
    };
    execute_with_token(&mut fleet, feed.clone()).unwrap();
    let spec = TokenSpec {
        rule_quota: Some(1000),
        ..build_spec()
    };
    for operation in [
        Operation::RevokeToken(spec.name.clone()),
        Operation::CreateToken(spec),
    ] {
        fleet.execute_operation(0, operation).unwrap();
    }
    fleet.wait_until_current(Duration::from_secs(10));
    execute_with_token(&mut fleet, feed).unwrap();
}
