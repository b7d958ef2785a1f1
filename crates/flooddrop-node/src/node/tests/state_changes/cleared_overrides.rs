//! Clears that are older than the site's table of override registers.

use super::*;

const FIRST_TARGET: OverrideTarget = OverrideTarget::DisableRule(RuleId::Global(1));

fn set_override(node: &mut Node, target: OverrideTarget) {
    let value = Override {
        scope: OverrideScope::Site,
        target,
        matcher: None,
        author: Author::default(),
        created_at_unix_ms: 0,
    };
    node.site_view.status.round += 10;
    let stamp = (node.site_view.status.round, node.identity.server);
    let overrides = &mut node.enforcement.modes.overrides;
    overrides.set_override(value, stamp).unwrap();
}

fn clear_override(node: &mut Node, target: OverrideTarget) {
    node.clear_override(MonotonicTime::ZERO, OverrideScope::Site, target)
        .unwrap();
}

fn fill_register_table(node: &mut Node) {
    for target in (2..400)
        .map(RuleId::Global)
        .map(OverrideTarget::DisableRule)
    {
        set_override(node, target);
        clear_override(node, target);
    }
}

#[test]
fn server_that_missed_hundreds_of_clears_brings_no_override_back() {
    for target in [OverrideTarget::DisableAll, FIRST_TARGET] {
        let mut nodes = [0, 1].map(create_node);
        set_override(&mut nodes[0], target);
        repair_node(&mut nodes, 1, 0, || true);
        clear_override(&mut nodes[0], target);
        fill_register_table(&mut nodes[0]);
        nodes[0] = restart_node(&nodes[0]);
        for index in [0, 1] {
            repair_node(&mut nodes, index, 1 - index, || true);
            assert_eq!(nodes[index].iter_overrides().count(), 0, "{target:?}");
        }
        let [left, right] = nodes.map(|node| node.enforcement.compute_digest());
        assert_eq!(left, right);
    }
}

#[test]
fn server_with_an_old_clear_does_not_end_a_later_override() {
    let mut nodes = [0, 1].map(create_node);
    set_override(&mut nodes[0], FIRST_TARGET);
    clear_override(&mut nodes[0], FIRST_TARGET);
    repair_node(&mut nodes, 1, 0, || true);
    fill_register_table(&mut nodes[0]);
    set_override(&mut nodes[0], FIRST_TARGET);
    for index in [0, 1] {
        repair_node(&mut nodes, index, 1 - index, || true);
        assert_eq!(nodes[index].iter_overrides().count(), 1);
    }
}
