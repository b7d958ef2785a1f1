//! Tests that need a node's private parts. Those of whole fleets are in `flooddrop-simulator`.

mod state_changes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{
    Action, Author, Evidence, Family, Match, MergeableSummary, PacketHeader, Policy, Prefix, Role,
    RuleId, ServerId, SimulatedStreamKey, SiteId,
};
use flooddrop_detect::{Attack, AttackStatus, Decision, Hold, NewRule};
use flooddrop_log::{Command, Genesis, Operation, Proposal, StateMachine, Submission};
use flooddrop_site::{DatagramSize, ExchangeKind, MAX_MESSAGE_BYTES};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::enforcement::DetectorRules;
use crate::message::Message;
use crate::repair::{build_replies, build_requests};
use crate::{EventKind, MAX_LOCAL_RULES, OverrideScope, OverrideTarget};

fn build_match(index: usize, length: u8) -> Match {
    Match::from_destination(Prefix::new(
        Family::V6,
        0x2001_0db8 << 96 | index as u128,
        length,
    ))
}

/// Creates an enforcing node whose log has one automatic rule, for address 9999.
fn create_node(server: u32) -> Node {
    restore_node(SiteId(0), server, None)
}

fn create_machine(log_id: u64) -> StateMachine {
    let policy = Policy {
        protected_prefixes: vec!["2001:db8::/32".parse().unwrap()],
        ..Policy::default()
    };
    let mut machine = StateMachine::default();
    let genesis = Some(Genesis {
        log_id,
        policy: Arc::new(policy),
        rules: Vec::new(),
    });
    machine.apply(&Command {
        genesis,
        ..Command::default()
    });
    let proposal = Operation::Propose(Proposal::new(build_match(9999, 128)));
    submit_operation(&mut machine, &proposal);
    machine
}

fn submit_operation(machine: &mut StateMachine, operation: &Operation) {
    let submissions = vec![Submission::new(
        machine.state().revision().0 + 1,
        Author::default(),
        machine.state(),
        operation,
    )];
    machine.apply(&Command {
        submissions,
        ..Command::default()
    });
}

fn restore_node(site: SiteId, server: u32, overrides: Option<Bytes>) -> Node {
    let machine = create_machine(1);
    let stored = StoredState {
        records: vec![machine.state().encode_snapshot()],
        mark: Some(encode_value(&machine.state().cursor()).into()),
        overrides,
        ..StoredState::default()
    };
    start_node(site, server, stored)
}

fn start_node(site: SiteId, server: u32, stored: StoredState) -> Node {
    let identity = PeerIdentity {
        role: Role::Agent,
        site,
        server: ServerId(server),
    };
    let site = SiteConfig {
        site: identity.site,
        local: Endpoint {
            identity,
            address: ([127, 0, 0, 1], 1).into(),
        },
        seeds: Vec::new(),
        keys: vec![[0; 32]],
        revoked: Vec::new(),
        exchange: ExchangeKind::default(),
        initial_round: 0,
        session_seed: server.into(),
    };
    Node::new(
        NodeConfig {
            verifier: Arc::new(SimulatedStreamKey::default()),
            site,
            replicas: Vec::new(),
            fleet: crate::FleetLayout::default(),
        },
        stored,
        MonotonicTime::ZERO,
        0,
    )
    .unwrap()
}

fn decide_rules(node: &mut Node, round: u64, matches: impl IntoIterator<Item = Match>) {
    let header = PacketHeader {
        src_addr: u128::MAX,
        ..PacketHeader::new("ffff::".parse().unwrap(), 6)
    };
    let evidence = Evidence {
        example_headers: vec![header; 64],
        ..Evidence::default()
    };
    let new_rules = matches
        .into_iter()
        .map(|matcher| NewRule {
            matcher,
            action: Action::Drop,
            evidence: evidence.clone(),
        })
        .collect();
    node.site_view.status.round = round;
    node.apply_decision(Decision {
        new_rules,
        ..Decision::default()
    });
    node.flush_events();
}

/// Returns the encoded requests of `node`, and the encoded replies of `peer`.
fn exchange_messages(node: &Node, peer: &Node) -> [Vec<Vec<u8>>; 2] {
    let requests = build_requests(node.clock.now, DatagramSize::Full, &node.enforcement);
    let replies = requests.iter().flat_map(|message| match message {
        Message::RepairRequest(request) => {
            build_replies(peer.clock.now, request, peer.log_state(), &peer.enforcement)
        }
        _ => Vec::new(),
    });
    let replies: Vec<_> = replies.collect();
    let payloads =
        [requests, replies].map(|messages| messages.iter().map(encode_value).collect::<Vec<_>>());
    assert!(
        payloads
            .iter()
            .flatten()
            .all(|payload| payload.len() <= MAX_MESSAGE_BYTES)
    );
    payloads
}

fn repair_node(
    nodes: &mut [Node],
    index: usize,
    peer_index: usize,
    mut is_delivered: impl FnMut() -> bool,
) {
    let [_, replies] = exchange_messages(&nodes[index], &nodes[peer_index]);
    let sender = nodes[peer_index].identity.server;
    for payload in replies.iter().filter(|_| is_delivered()) {
        nodes[index].handle_peer_message(sender, payload);
    }
    nodes[index].flush_events();
}

fn take_events(node: &mut Node) -> Vec<EventKind> {
    let batches = node.outputs.drain(..).filter_map(|output| {
        if let Output::Apply(batch) = output {
            Some(batch.events)
        } else {
            None
        }
    });
    batches.flatten().map(|event| event.kind).collect()
}

#[test]
fn random_decisions_converge_and_no_ended_id_returns() {
    for seed in 0..200 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut nodes = [0, 1, 2].map(create_node);
        for round in 0..60 {
            let now = nodes[0].clock.now + Duration::from_secs(5 * rng.random_range(0..3));
            let matcher = build_match(rng.random_range(0..4), rng.random_range(126..=128));
            for node in &mut nodes {
                node.begin_input(now);
                match rng.random_range(0..20) {
                    0 => {
                        node.enforcement.local_rules.withdraw_overlapping_rules(
                            &matcher,
                            &Author::default(),
                            crate::summary::Position::default(),
                        );
                    }
                    1..10 => decide_rules(node, round, [matcher.clone()]),
                    _ => {}
                }
            }
            repair_node(
                &mut nodes,
                rng.random_range(0..3),
                rng.random_range(0..3),
                || rng.random_bool(0.7),
            );
        }
        for step in 0..4 * 9 {
            repair_node(&mut nodes, step % 3, step / 3 % 3, || true);
        }
        assert!(
            nodes
                .iter()
                .all(|node| node.enforcement.local_rules.digest()
                    == nodes[0].enforcement.local_rules.digest()),
            "seed {seed}"
        );
        for node in &mut nodes {
            let mut created_ids = BTreeSet::new();
            for event in take_events(node) {
                if let EventKind::Create(entry) = event {
                    assert!(created_ids.insert(entry.rule.decode_id()), "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn new_rule_evicts_an_idle_one_from_a_full_table_on_every_server() {
    let mut nodes = [0, 1].map(create_node);
    let ttl = nodes[0].log_state().policy().rule_ttl;
    for node in &mut nodes {
        decide_rules(node, 1, [build_match(0, 128)]);
        node.begin_input(MonotonicTime::ZERO + ttl / 2);
        decide_rules(
            node,
            2,
            (1..MAX_LOCAL_RULES).map(|index| build_match(index, 128)),
        );
    }
    let new_match = build_match(MAX_LOCAL_RULES, 128);
    decide_rules(&mut nodes[0], 3, [new_match.clone()]);
    repair_node(&mut nodes, 0, 1, || true);
    repair_node(&mut nodes, 1, 0, || true);
    for rules in nodes.iter().map(|node| &node.enforcement.local_rules) {
        assert_eq!(rules.len(), MAX_LOCAL_RULES);
        assert!(rules.find_equal(&new_match).is_some());
        assert!(rules.find_equal(&build_match(0, 128)).is_none());
    }
}

#[test]
fn drop_rule_replaces_a_challenge_that_it_covers() {
    let mut node = create_node(0);
    let steps = [
        (Action::Challenge, 128, Action::Challenge),
        (Action::Challenge, 120, Action::Challenge),
        (Action::Drop, 112, Action::Drop),
        (Action::Challenge, 128, Action::Drop),
    ];
    for (action, length, expected) in steps {
        let (matcher, evidence) = (build_match(1, length), Evidence::default());
        let new_rules = vec![NewRule {
            matcher,
            action,
            evidence,
        }];
        node.site_view.status.round += 1;
        node.apply_decision(Decision {
            new_rules,
            ..Decision::default()
        });
        let rules = node.enforcement.local_rules.iter();
        assert_eq!(
            rules.map(|entry| entry.rule.action).collect::<Vec<_>>(),
            [expected]
        );
    }
}

#[test]
fn override_of_a_global_rule_disables_an_overlapping_local_variant() {
    let mut node = create_node(0);
    decide_rules(
        &mut node,
        1,
        ["dst_addr=2001:db8::/112 protocol=udp".parse().unwrap()],
    );
    let target = OverrideTarget::DisableRule(RuleId::Global(1));
    node.set_override(
        node.clock.now,
        OverrideScope::Server,
        target,
        Author::default(),
    )
    .unwrap();
    let rules = node.list_rules(node.clock.now, None);
    assert_eq!(
        rules.map(|entry| entry.is_observed).collect::<Vec<_>>(),
        [true, true]
    );
}

#[test]
fn overrides_stay_at_their_site_and_their_loss_is_reported() {
    let mut node = create_node(0);
    let (scope, target) = (OverrideScope::Site, OverrideTarget::DisableAll);
    node.set_override(node.clock.now, scope, target, Author::default())
        .unwrap();
    let stored = Bytes::from(node.enforcement.modes.overrides.encode_registers(SiteId(0)));
    let without_site = stored.slice(..stored.len() - 1);
    for bytes in [&stored, &without_site] {
        for (site, expected_count) in [(0, 1), (1, 0)] {
            let node = restore_node(SiteId(site), 0, Some(bytes.clone()));
            assert_eq!(node.iter_overrides().count(), expected_count);
            assert_eq!(node.get_status(node.clock.now).warnings, []);
        }
    }
    let node = restore_node(SiteId(0), 0, Some(stored.slice(..3)));
    assert_eq!(
        node.get_status(node.clock.now).warnings,
        [crate::NodeWarning::OverridesLost]
    );
}

#[test]
fn full_table_refuses_visibly_merges_and_is_repaired() {
    let mut nodes = [0, 1].map(create_node);
    let last_index = 2 * MAX_LOCAL_RULES;
    decide_rules(
        &mut nodes[0],
        1,
        (0..=last_index).map(|index| build_match(index, 128)),
    );
    let events = take_events(&mut nodes[0]);
    assert!(
        events
            .iter()
            .any(|event| matches!(event, EventKind::Refuse { .. }))
    );
    assert_eq!(nodes[0].counters().local_rules_refused, 1);
    let rules = &nodes[0].enforcement.local_rules;
    assert!(rules.find_equal(&build_match(last_index, 128)).is_some());
    for _ in 0..8 {
        repair_node(&mut nodes, 1, 0, || true);
    }
    assert!(nodes[1].enforcement.local_rules.len() > 400);
    decide_rules(&mut nodes[0], 2, [build_match(0, 114)]);
    repair_node(&mut nodes, 1, 0, || true);
    repair_node(&mut nodes, 1, 0, || true);
    assert_eq!(nodes.map(|node| node.enforcement.local_rules.len()), [1, 1]);
}

/// The flood is at 1.5 times the threshold if two more servers receive as much as this one.
#[test]
fn threshold_is_scaled_to_the_share_of_servers_that_run_this_release() {
    for (other_version_count, expects_rule) in [(0, false), (2, true)] {
        let (mut node, mut rng) = (create_node(0), Xoshiro256PlusPlus::seed_from_u64(0));
        let policy = node.log_state().policy().clone();
        node.detection
            .set_server_counts(&policy, 1, other_version_count);
        let mut has_rule = false;
        for round in 1..100 {
            let now = MonotonicTime::from_millis(50 * round);
            let samples = [(); 25].map(|()| build_ntp_sample(&mut rng));
            node.add_samples(now, &samples[..if round < 40 { 0 } else { 25 }]);
            let rules = DetectorRules {
                rules: node.enforcement.view_rules(node.log.state()),
                is_log_full: false,
            };
            let detector = &mut node.detection.detector;
            detector.propose_queries(now);
            let mut summary = detector.build_summary(now, round);
            summary.compact();
            has_rule |= !detector
                .handle_merged(now, round, &summary, &rules)
                .new_rules
                .is_empty();
        }
        assert_eq!(has_rule, expects_rule);
    }
}

fn build_ntp_sample(rng: &mut Xoshiro256PlusPlus) -> Sample {
    let header = PacketHeader {
        src_addr: 0x2a00 << 112 | u128::from(rng.random::<u64>()) << 48,
        src_port: 123,
        dst_port: rng.random_range(1024..=u16::MAX),
        length: 488,
        ttl: rng.random_range(44..=60),
        payload_prefix: 0xd700_032a,
        ..PacketHeader::new("2001:db8::1".parse().unwrap(), 17)
    };
    Sample {
        header,
        weight: 1000,
        rule: None,
        verdict: Verdict::Pass,
    }
}

#[test]
fn held_rule_is_observed_and_gets_no_local_copy() {
    let mut node = create_node(0);
    let rule = node
        .list_rules(node.clock.now, None)
        .next()
        .unwrap()
        .rule
        .decode_id();
    for is_held in [true, false, true] {
        node.apply_decision(Decision {
            holds: vec![Hold { rule, is_held }],
            renewals: vec![rule],
            ..Decision::default()
        });
        assert_eq!(
            node.get_rule(node.clock.now, rule).unwrap().is_observed,
            is_held
        );
        assert_eq!(node.enforcement.local_rules.len(), usize::from(!is_held));
    }
}

#[test]
fn part_of_a_held_rule_lasts_until_the_hold_ends() {
    let mut node = create_node(0);
    let rule = node.log_state().rules().iter().next().unwrap().decode_id();
    let part = format!("{} protocol=udp", build_match(9999, 128));
    decide_rules(&mut node, 1, [part.parse().unwrap()]);
    for is_held in [true, true, false] {
        let holds = vec![Hold { rule, is_held }];
        node.apply_decision(Decision {
            holds,
            ..Decision::default()
        });
        node.begin_input(node.clock.now + node.log_state().policy().rule_ttl);
        assert_eq!(node.enforcement.local_rules.len(), usize::from(is_held));
    }
}

/// The filter may report only the global rule, which expires if the log is unavailable.
#[test]
fn renewal_of_a_global_rule_keeps_a_local_rule_that_covers_it() {
    let overlapping = "dst_addr=2001:db8::/112 protocol=udp".parse().unwrap();
    for (matcher, expected_length) in [(overlapping, 128), (build_match(9998, 127), 127)] {
        let mut node = create_node(0);
        decide_rules(&mut node, 1, [matcher]);
        let global_id = node.log_state().rules().iter().next().unwrap().decode_id();
        let ttl = node.log_state().policy().rule_ttl;
        node.begin_input(MonotonicTime::ZERO + ttl / 2);
        node.apply_decision(Decision {
            renewals: vec![global_id],
            ..Decision::default()
        });
        node.begin_input(MonotonicTime::ZERO + ttl);
        let matches: Vec<_> = node
            .enforcement
            .local_rules
            .iter()
            .map(|entry| &entry.rule.matcher)
            .collect();
        assert_eq!(matches, [&build_match(9999, expected_length)]);
    }
}

#[test]
fn attack_is_observed_while_an_override_disables_its_rule() {
    for disables_all in [false, true] {
        let mut node = create_node(0);
        let matcher = build_match(1, 128);
        decide_rules(&mut node, 1, [matcher.clone()]);
        let mut attack = Attack::new(1, matcher.dst_addr.unwrap(), AttackStatus::Mitigated);
        attack.matches.push(matcher);
        assert_eq!(
            node.inspect_attack(&attack),
            crate::AttackConditions::default()
        );
        let target = if disables_all {
            OverrideTarget::DisableAll
        } else {
            OverrideTarget::DisableRule(node.enforcement.local_rules.iter().next().unwrap().rule.id)
        };
        node.set_override(
            node.clock.now,
            OverrideScope::Site,
            target,
            Author::default(),
        )
        .unwrap();
        assert!(node.inspect_attack(&attack).is_dropping_disabled);
    }
}

#[test]
fn mutated_messages_and_summaries_cause_no_panic_and_no_forbidden_rule() {
    let [mut node, mut peer] = [0, 1].map(create_node);
    decide_rules(&mut node, 1, (0..3).map(|index| build_match(index, 128)));
    decide_rules(&mut peer, 2, (2..5).map(|index| build_match(index, 127)));
    let author = Author {
        reason: Some("x".repeat(1024).into()),
        ..Author::default()
    };
    let target =
        OverrideTarget::DisableRule(peer.enforcement.local_rules.iter().next().unwrap().rule.id);
    peer.set_override(peer.clock.now, OverrideScope::Site, target, author)
        .unwrap();
    let mut corpus = exchange_messages(&node, &peer).concat();
    let summary = SiteSummary {
        upstream: None,
        control: node.site_view.control.clone(),
        traffic: node.detection.detector.build_summary(node.clock.now, 1),
    };
    summary.encode(corpus.push_mut(Vec::new()));
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    for mut payload in corpus.into_iter().cycle().take(50_000) {
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(0..payload.len().min(96));
            payload[index] = rng.random();
        }
        node.handle_peer_message(ServerId(1), &payload);
        node.flush_events();
        node.outputs.clear();
        if let Ok(mut decoded) = SiteSummary::decode(&payload) {
            decoded.merge(&summary);
        }
    }
    assert!(node.counters().malformed_messages > 0 && node.counters().local_rules_fetched > 0);
    assert!(
        node.enforcement
            .local_rules
            .iter()
            .all(|entry| build_match(0, 32).covers(&entry.rule.matcher))
    );
}
