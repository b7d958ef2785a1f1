//! The events of one input, and the freedom that the shell has in applying them.

use flooddrop_core::FilterChange;

use crate::{Event, EventKind, PolicyChange};

/// How the changes of global rules in one batch must take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Atomicity {
    /// In order, in any number of steps: the batch only creates rules, or only ends them.
    Divisible,
    /// In one step, or a packet that is dropped before and after it could pass. Later local batches
    /// may take effect while that step is prepared.
    Deferred,
    /// In one step, with no other in between. The batch narrows the allowlist, which a later event
    /// may undo, or it installs an allowlist entry after a rule that drops.
    Immediate,
}

/// What a batch changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchKind {
    /// Only local rules. It may overtake an incremental batch.
    Local,
    /// Only single global rules, and settings, of which a filter holds only the sets. An uploaded list ends with one.
    Incremental(Atomicity),
    /// All rules and modes. The batch is one snapshot event.
    Replacement,
    /// The policy, or more than one of the above. It is applied in order, in one step.
    Mixed,
}

/// Events that a server applies together, and then publishes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventBatch {
    /// What the events change.
    pub kind: BatchKind,
    /// Whether the batch answers a new flood, and so must not wait for a write.
    pub creates_local_rule: bool,
    /// The events, in order.
    pub events: Vec<Event>,
}

impl EventBatch {
    /// Classifies `events`. They do not show whether an update `replaces_allowlist_entry`.
    pub fn new(events: Vec<Event>, replaces_allowlist_entry: bool) -> Self {
        let is_rule_change = |event: &Event| {
            !matches!(
                event.kind,
                EventKind::Policy(_) | EventKind::Snapshot { .. }
            )
        };
        let is_local = |event: &Event| event.revision.is_none() && is_rule_change(event);
        let is_incremental =
            |event: &Event| is_rule_change(event) && !is_local(event) || is_setting(event);
        let kind = match &events[..] {
            [event] if matches!(event.kind, EventKind::Snapshot { .. }) => BatchKind::Replacement,
            _ if events.iter().all(is_local) => BatchKind::Local,
            _ if !events.iter().all(is_incremental) => BatchKind::Mixed,
            _ if replaces_allowlist_entry => BatchKind::Incremental(Atomicity::Immediate),
            _ => BatchKind::Incremental(select_atomicity(&events)),
        };
        let creates_local_rule = (events.iter())
            .any(|event| is_local(event) && matches!(event.kind, EventKind::Create(_)));
        Self {
            kind,
            creates_local_rule,
            events,
        }
    }

    /// Returns the changes that make a filter enforce the batch.
    pub fn iter_filter_changes(&self) -> impl Iterator<Item = FilterChange> {
        self.events.iter().flat_map(Event::iter_filter_changes)
    }
}

fn is_setting(event: &Event) -> bool {
    matches!(&event.kind, EventKind::Policy(change) if matches!(**change, PolicyChange::Setting(..)))
}

/// Returns the atomicity of `events`, which each change one global rule or a setting.
fn select_atomicity(events: &[Event]) -> Atomicity {
    let (mut has_drop_rule, mut has_creation, mut has_update, mut has_end) = Default::default();
    for event in events.iter().filter(|event| !is_setting(event)) {
        match &event.kind {
            EventKind::Create(entry) => {
                let is_allowlist_entry = entry.rule.is_allowlist_entry();
                if is_allowlist_entry && has_drop_rule {
                    return Atomicity::Immediate;
                }
                (has_creation, has_drop_rule) = (true, !is_allowlist_entry);
            }
            EventKind::Update(entry) if !entry.rule.is_allowlist_entry() => {
                (has_update, has_drop_rule) = (true, true);
            }
            EventKind::Withdraw(rule) | EventKind::Expire(rule) | EventKind::Merge { rule, .. }
                if !rule.is_allowlist_entry() =>
            {
                has_end = true;
            }
            _ => return Atomicity::Immediate,
        }
    }
    if has_update || has_creation && has_end {
        Atomicity::Deferred
    } else {
        Atomicity::Divisible
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Action, Match, Origin, Revision, Rule, RuleId};
    use flooddrop_log::Setting;

    use super::Atomicity::{Deferred, Divisible, Immediate};
    use super::*;
    use crate::EnforcedRule;

    fn build_entry(action: Action) -> EnforcedRule {
        let rule = Rule::new(
            RuleId::Global(1),
            Origin::Operator,
            action,
            Match::default(),
        );
        EnforcedRule {
            rule: (&rule).into(),
            is_observed: false,
        }
    }

    fn classify_events(kinds: &[&EventKind], local_count: usize, is_replacing: bool) -> BatchKind {
        let events = kinds.iter().enumerate().map(|(index, &kind)| Event {
            revision: (index >= local_count).then_some(Revision(1)),
            kind: kind.clone(),
        });
        EventBatch::new(events.collect(), is_replacing).kind
    }

    #[test]
    fn batch_is_divisible_only_if_no_step_drops_allowlisted_traffic_or_passes_a_flood() {
        let [allow, drop] = [Action::Allow, Action::Drop].map(|action| {
            let entry = build_entry(action);
            [
                EventKind::Create(entry.clone()),
                EventKind::Update(entry.clone()),
                EventKind::Withdraw(entry.rule.clone()),
                EventKind::Expire(entry.rule),
            ]
        });
        let [create_allow, update_allow, withdraw_allow, expire_allow] = allow.each_ref();
        let [create, update, withdraw, expire] = drop.each_ref();
        for (kinds, expected) in [
            (&[create_allow, create, create][..], Divisible),
            (&[withdraw, expire], Divisible),
            (&[withdraw, create], Deferred),
            (&[update], Deferred),
            (&[create, create_allow, create], Immediate),
            (&[update, withdraw, create_allow], Immediate),
            (&[update_allow], Immediate),
            (&[withdraw_allow], Immediate),
            (&[expire_allow], Immediate),
        ] {
            let kind = classify_events(kinds, 0, false);
            assert_eq!(kind, BatchKind::Incremental(expected), "{kinds:?}");
        }
        assert_eq!(
            classify_events(&[update], 0, true),
            BatchKind::Incremental(Immediate)
        );
        assert_eq!(
            classify_events(&[create, expire], 2, false),
            BatchKind::Local
        );
        assert_eq!(
            classify_events(&[create, create], 1, false),
            BatchKind::Mixed
        );
        let policy = EventKind::Policy(Box::new(PolicyChange::Epoch(1)));
        assert_eq!(
            classify_events(&[create, &policy], 0, false),
            BatchKind::Mixed
        );
    }

    #[test]
    fn release_of_uploaded_parts_does_not_make_a_batch_mixed() {
        let entry = build_entry(Action::Drop);
        let [create, withdraw] = [
            EventKind::Create(entry.clone()),
            EventKind::Withdraw(entry.rule),
        ];
        let change = PolicyChange::Setting(Setting::PartsReleased([].into()), None);
        let release = EventKind::Policy(Box::new(change));
        for (kinds, expected) in [
            (&[&release][..], Divisible),
            (&[&create, &create, &release], Divisible),
            (&[&withdraw, &create, &release], Deferred),
        ] {
            let kind = classify_events(kinds, 0, false);
            assert_eq!(kind, BatchKind::Incremental(expected), "{kinds:?}");
        }
        // An announcement of the clock's offset has no revision, and must not overtake global rules.
        for kinds in [[&create, &release], [&release, &create]] {
            assert_eq!(classify_events(&kinds, 2, false), BatchKind::Mixed);
        }
    }
}
