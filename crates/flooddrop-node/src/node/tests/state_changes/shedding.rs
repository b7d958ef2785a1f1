//! What the filter is told about the destinations that it may shed.

use flooddrop_core::{FilterChange, Mode};

use super::*;

/// Returns the default mode and the protected prefixes of the node's new events, if they have them.
fn take_shedding_scope(node: &mut Node) -> (Option<Mode>, Option<Vec<Prefix>>) {
    let mut scope = (None, None);
    for kind in take_events(node) {
        let event = crate::Event {
            revision: None,
            kind,
        };
        for change in event.iter_filter_changes() {
            match change {
                FilterChange::SetModes { default, .. } => scope.0 = Some(default),
                FilterChange::SetProtectedPrefixes(prefixes) => scope.1 = Some(prefixes),
                _ => {}
            }
        }
    }
    scope
}

fn set_dropping(node: &mut Node, is_enabled: bool) {
    let (now, scope, target) = (
        MonotonicTime::ZERO,
        OverrideScope::Server,
        OverrideTarget::DisableAll,
    );
    if is_enabled {
        node.clear_override(now, scope, target).unwrap();
    } else {
        node.set_override(now, scope, target, Author::default())
            .unwrap();
    }
}

#[test]
fn filter_may_shed_only_with_an_allowlist_and_without_an_override() {
    let mut node = start_node(SiteId(0), 0, StoredState::default());
    set_dropping(&mut node, false);
    set_dropping(&mut node, true);
    assert_eq!(take_shedding_scope(&mut node), (None, None));
    let (mut node, protected) = (create_node(0), Some(vec!["2001:db8::/32".parse().unwrap()]));
    assert_eq!(
        take_shedding_scope(&mut node),
        (Some(Mode::Enforce), protected.clone())
    );
    set_dropping(&mut node, false);
    assert_eq!(take_shedding_scope(&mut node).0, Some(Mode::Observe));
    set_dropping(&mut node, true);
    assert_eq!(
        take_shedding_scope(&mut node),
        (Some(Mode::Enforce), protected)
    );
}
