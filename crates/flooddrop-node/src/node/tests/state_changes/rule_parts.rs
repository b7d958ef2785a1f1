//! Rules that a suppression, an override or a change of the policy affects only in part.

use flooddrop_core::{Origin, Rule};

use super::*;
use crate::local_rules::LocalRule;
use crate::suppressions::SuppressionIndex;

fn list_local_matches(node: &Node) -> BTreeSet<String> {
    let rules = node.enforcement.local_rules.iter();
    rules.map(|entry| entry.rule.matcher.to_string()).collect()
}

fn find_local_id(node: &Node, matcher: &Match) -> RuleId {
    (node
        .enforcement
        .local_rules
        .find_equal(matcher)
        .unwrap()
        .rule)
        .id
}

fn lower_ttl(machine: &mut StateMachine, rule_ttl: Duration) {
    let operation = Operation::SetPolicy {
        policy: Arc::new(Policy {
            rule_ttl,
            ..Policy::clone(machine.state().policy())
        }),
        if_match: None,
    };
    submit_operation(machine, &operation);
}

#[test]
fn suppression_of_another_vector_is_cut_out_by_a_field() {
    let (mut machine, victim) = (create_machine(1), "dst_addr=2001:db8::1 protocol=udp");
    let suppressed = format!("{victim} src_port=123 length=468").parse().unwrap();
    submit_operation(
        &mut machine,
        &Operation::Suppress(RuleId::Local(1), suppressed),
    );
    let suppressions = SuppressionIndex::from_state(machine.state());
    for (src_port, expected_ports) in [(5000, &["0-122", "124-65535"][..]), (123, &[])] {
        let example = PacketHeader {
            src_port,
            length: 468,
            ..PacketHeader::new("2001:db8::1".parse().unwrap(), 17)
        };
        let build_part = |ports| format!("{victim} src_port={ports}").parse().unwrap();
        assert_eq!(
            suppressions.split_flood_match(&victim.parse().unwrap(), &[example]),
            expected_ports
                .iter()
                .map(build_part)
                .collect::<Vec<Match>>()
        );
    }
}

#[test]
fn site_override_of_one_address_disables_only_that_part_of_a_wider_rule() {
    let mut node = create_node(0);
    let (address, prefix) = (build_match(5, 128), build_match(0, 120));
    decide_rules(&mut node, 1, [address.clone()]);
    let target = OverrideTarget::DisableRule(find_local_id(&node, &address));
    node.set_override(
        MonotonicTime::ZERO,
        OverrideScope::Site,
        target,
        Author::default(),
    )
    .unwrap();
    decide_rules(&mut node, 2, [prefix]);
    let rules = node.enforcement.local_rules.iter().map(|entry| &entry.rule);
    let (observed, enforced): (Vec<_>, Vec<_>) = rules.partition(|rule| {
        node.enforcement
            .modes
            .attach_mode((*rule).into())
            .is_observed
    });
    assert_eq!((observed.len(), enforced.len()), (1, 2));
    assert_eq!(observed[0].matcher, address);
}

#[test]
fn partial_renewal_replaces_a_rule_with_its_parts() {
    let mut node = create_node(0);
    decide_rules(&mut node, 1, [build_match(0, 120)]);
    let part = build_match(0, 121);
    let id = find_local_id(&node, &build_match(0, 120));
    node.apply_decision(Decision {
        partial_renewals: vec![(id, vec![part.dst_addr.unwrap().into()])],
        ..Decision::default()
    });
    assert_eq!(list_local_matches(&node), [part.to_string()].into());
}

#[test]
fn lower_ttl_applies_to_live_local_rules() {
    let (mut node, mut machine) = (create_node(0), create_machine(1));
    decide_rules(&mut node, 1, [build_match(1, 128)]);
    let rule_ttl = Duration::from_secs(2);
    lower_ttl(&mut machine, rule_ttl);
    apply_snapshot(&mut node, machine.state());
    node.apply_decision(Decision::default());
    let entry = node.enforcement.local_rules.iter().next().unwrap();
    assert_eq!(
        (entry.ttl, entry.deadline),
        (rule_ttl, node.clock.now + rule_ttl)
    );
}

#[test]
fn attack_has_only_suppressed_matches_if_it_has_no_other() {
    use flooddrop_detect::{Attack, AttackStatus};

    let (mut node, mut machine) = (create_node(0), create_machine(1));
    let matches = [build_match(5, 128), build_match(6, 128)];
    submit_operation(
        &mut machine,
        &Operation::Suppress(RuleId::Local(1), matches[0].clone()),
    );
    apply_snapshot(&mut node, machine.state());
    for (match_count, expected) in [(0, [false; 2]), (1, [true; 2]), (2, [true, false])] {
        let victim = build_match(0, 120).dst_addr.unwrap();
        let mut attack = Attack::new(1, victim, AttackStatus::Mitigated);
        attack.matches = matches[..match_count].to_vec();
        let conditions = node.enforcement.inspect_attack(machine.state(), &attack);
        assert_eq!(
            [
                conditions.has_suppressed_match,
                conditions.has_only_suppressed_matches
            ],
            expected
        );
    }
}

#[test]
fn part_of_a_narrower_rule_does_not_propose_the_part_that_covers_it() {
    let (mut node, mut machine) = (create_node(0), create_machine(1));
    let suppression = Operation::Suppress(RuleId::Local(1), build_match(5, 128));
    submit_operation(&mut machine, &suppression);
    apply_snapshot(&mut node, machine.state());
    decide_rules(&mut node, 1, [build_match(0, 120)]);
    decide_rules(&mut node, 2, [build_match(4, 127)]);
    let rules = node.enforcement.local_rules.iter();
    assert_eq!(
        rules.map(|entry| entry.is_proposed).collect::<Vec<_>>(),
        [false; 2]
    );
}

#[test]
fn copy_of_a_merged_rule_is_not_fetched_after_the_withdrawal_of_its_successor() {
    for is_withdrawn in [false, true] {
        let (mut nodes, mut machine) = ([0, 1].map(create_node), create_machine(1));
        if is_withdrawn {
            submit_operation(&mut machine, &Operation::Withdraw(RuleId::Global(1)));
            submit_operation(&mut machine, &Operation::ClearSuppression(None));
            apply_snapshot(&mut nodes[0], machine.state());
        }
        let matcher = format!("{} protocol=udp", build_match(9999, 128))
            .parse()
            .unwrap();
        let mut rule = Rule::new(RuleId::Local(0), Origin::Automatic, Action::Drop, matcher);
        rule.author.reason = Some("copy of merged rule g0, replaced by g1".into());
        let (now, ttl) = (nodes[1].clock.now, Duration::from_secs(10));
        (nodes[1].enforcement.local_rules).insert_rule(LocalRule::new(rule, 1, ttl, now + ttl));
        repair_node(&mut nodes, 0, 1, || true);
        assert_eq!(
            nodes[0].enforcement.local_rules.len(),
            usize::from(!is_withdrawn)
        );
    }
}

/// The peer may have been suspended since the flood ended.
#[test]
fn successor_of_a_peers_rule_is_not_proposed() {
    let mut nodes = [0, 1].map(create_node);
    for node in &mut nodes {
        decide_rules(node, 1, [build_match(1, 128)]);
    }
    let ttl = nodes[0].log_state().policy().rule_ttl;
    nodes[0].begin_input(MonotonicTime::ZERO + ttl);
    assert_eq!(nodes[0].enforcement.local_rules.len(), 0);
    repair_node(&mut nodes, 0, 1, || true);
    let rules = nodes[0].enforcement.local_rules.iter();
    assert_eq!(
        rules.map(|entry| entry.is_proposed).collect::<Vec<_>>(),
        [false]
    );
}
