//! Enforces a large snapshot or batch atomically, without delaying the local rules that follow it.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use flooddrop_core::{FilterChange, Mode};
use flooddrop_filter::{Filter, Replacement};
use flooddrop_node::{DestinationModes, EnforcedRule, Event, EventKind, SnapshotRules};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

fn prepare_replacement(filter: &Filter, snapshot: &Event, rules: &SnapshotRules) -> Replacement {
    let changes = snapshot.iter_filter_changes();
    filter.prepare_replacement(
        rules.iter().map(|entry| entry.rule.decode_id()),
        changes.filter(|change| !matches!(change, FilterChange::Clear)),
    )
}

/// Applies `events` as one batch. The rules that a snapshot among them retains keep their counters.
pub(super) fn apply_atomically(filter: &Filter, events: &[Event]) {
    for (index, event) in events.iter().enumerate().rev() {
        if let EventKind::Snapshot { rules, .. } = &event.kind {
            return filter.commit_replacement(
                prepare_replacement(filter, event, rules),
                events[index + 1..]
                    .iter()
                    .flat_map(Event::iter_filter_changes),
            );
        }
    }
    filter.apply(events.iter().flat_map(Event::iter_filter_changes));
}

/// Replaces the content of `filter` with `snapshot`, which must be a snapshot event.
/// `snapshot` is updated with the events of `apply_local_step`; see [`replace_in_background`].
pub(super) fn apply_snapshot(
    filter: &Filter,
    snapshot: &mut Event,
    mut apply_local_step: impl FnMut() -> Option<Vec<Event>>,
) {
    let EventKind::Snapshot { rules, modes, .. } = &snapshot.kind else {
        return;
    };
    let prepare = || prepare_replacement(filter, snapshot, rules);
    let allows_local_rules = passes_protected_traffic(filter, rules, modes);
    let local_events = replace_in_background(filter, prepare, || {
        allows_local_rules.then(&mut apply_local_step).flatten()
    });
    if let EventKind::Snapshot { rules, .. } = &mut snapshot.kind
        && !local_events.is_empty()
    {
        *rules = rules.with_rules(apply_to_list(rules, local_events));
    }
}

/// Commits the replacement that another thread gets from `prepare`. Meanwhile `apply_local_step` is
/// called repeatedly; it applies a later change of the local rules, if there is one, and returns its
/// events. Returns all of those.
pub(super) fn replace_in_background(
    filter: &Filter,
    prepare: impl Fn() -> Replacement + Copy + Send,
    mut apply_local_step: impl FnMut() -> Option<Vec<Event>>,
) -> Vec<Event> {
    let mut local_events = Vec::new();
    let replacement = thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        let builder = thread::Builder::new().name("filter-snapshot".to_owned());
        // If the thread cannot start, the channel is closed, and this thread does its work.
        drop(builder.spawn_scoped(scope, move || drop(sender.send(prepare()))));
        loop {
            while let Some(events) = apply_local_step() {
                local_events.extend(events);
            }
            match receiver.recv_timeout(POLL_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {}
                result => break result.unwrap_or_else(|_| prepare()),
            }
        }
    });
    filter.commit_replacement(
        replacement,
        local_events.iter().flat_map(Event::iter_filter_changes),
    );
    local_events
}

/// Returns whether `filter` already passes whatever the allowlist in `rules`, or `modes`, would keep
/// a new local rule from dropping.
fn passes_protected_traffic(
    filter: &Filter,
    rules: &SnapshotRules,
    modes: &DestinationModes,
) -> bool {
    let mut allowlist = rules.iter().filter(|entry| entry.rule.is_allowlist_entry());
    modes.default == Mode::Enforce
        && modes
            .prefixes
            .iter()
            .all(|(_, mode)| *mode == Mode::Enforce)
        && allowlist.all(|entry| filter.enforces_rule(&entry.rule.decode()))
}

fn apply_to_list(rules: &SnapshotRules, events: Vec<Event>) -> impl Iterator<Item = EnforcedRule> {
    let mut changes = BTreeMap::new();
    for event in events {
        match event.kind {
            EventKind::Create(entry) | EventKind::Update(entry) => {
                changes.insert(entry.rule.decode_id(), Some(entry));
            }
            EventKind::Withdraw(rule) | EventKind::Expire(rule) | EventKind::Merge { rule, .. } => {
                changes.insert(rule.decode_id(), None);
            }
            _ => {}
        }
    }
    let added: Vec<_> = changes.values().flatten().cloned().collect();
    rules
        .iter()
        .filter(move |entry| !changes.contains_key(&entry.rule.decode_id()))
        .chain(added)
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Action, Revision, Rule, RuleId};

    use super::*;
    use crate::fixtures::build_rule;

    fn build_entry(id: RuleId, action: Action) -> EnforcedRule {
        let rule = Rule {
            action,
            ..build_rule(id, "dst_addr=192.0.2.1")
        };
        EnforcedRule {
            rule: (&rule).into(),
            is_observed: false,
        }
    }

    /// Returns the rules that the snapshot event lists, after it has checked that they are enforced.
    fn apply_with_local_step(
        filter: &Filter,
        rules: &[EnforcedRule],
        default: Mode,
        local_step: &[EventKind],
    ) -> Vec<EnforcedRule> {
        let modes = Box::new(DestinationModes {
            tunnel_sources: Vec::new(),
            protected_prefixes: Vec::new(),
            default,
            prefixes: Vec::new(),
        });
        let mut snapshot = Event {
            revision: Some(Revision(1)),
            kind: EventKind::Snapshot {
                clock_offset_ms: 0,
                rules: rules.iter().cloned().collect(),
                modes,
            },
        };
        let events = local_step.iter().cloned().map(|kind| Event {
            revision: None,
            kind,
        });
        let mut local_step = Some(events.collect::<Vec<_>>());
        apply_snapshot(filter, &mut snapshot, || {
            let events = local_step.take()?;
            filter.apply(events.iter().flat_map(Event::iter_filter_changes));
            Some(events)
        });
        let EventKind::Snapshot { rules, .. } = snapshot.kind else {
            unreachable!()
        };
        assert!(
            rules
                .iter()
                .all(|entry| filter.enforces_rule(&entry.rule.decode()))
        );
        rules.iter().collect()
    }

    #[test]
    fn small_snapshot_keeps_the_counter_of_an_unchanged_rule() {
        let (filter, id) = (Filter::new(), RuleId::Global(1));
        let events = [Event {
            revision: Some(Revision(1)),
            kind: EventKind::Snapshot {
                clock_offset_ms: 0,
                rules: [build_entry(id, Action::Drop)].into_iter().collect(),
                modes: Box::new(DestinationModes {
                    tunnel_sources: Vec::new(),
                    protected_prefixes: Vec::new(),
                    default: Mode::Enforce,
                    prefixes: Vec::new(),
                }),
            },
        }];
        apply_atomically(&filter, &events);
        let header = flooddrop_core::PacketHeader::new([192, 0, 2, 1].into(), 17);
        filter.classify_sample(&header, 100);
        apply_atomically(&filter, &events);
        assert_eq!(filter.get_rule_counter(id).unwrap().packets, 100);
    }

    #[test]
    fn local_rule_overtakes_only_a_snapshot_that_protects_no_further_traffic() {
        let filter = Filter::new();
        let allow_entry = build_entry(RuleId::Global(1), Action::Allow);
        let [old_entry, new_entry] =
            [1, 2].map(|number| build_entry(RuleId::Local(number), Action::Drop));
        let rules = [allow_entry.clone(), old_entry.clone()];
        let step = [
            EventKind::Expire(old_entry.rule.clone()),
            EventKind::Create(new_entry.clone()),
        ];
        for mode in [Mode::Enforce, Mode::Observe] {
            assert_eq!(apply_with_local_step(&filter, &rules, mode, &step), rules);
        }
        assert_eq!(
            apply_with_local_step(&filter, &rules, Mode::Enforce, &step),
            [allow_entry, new_entry]
        );
        assert!(!filter.enforces_rule(&old_entry.rule.decode()));
    }
}
