//! Carries out the node's ordered effects: stored record, high-water mark, filter change, reply.
//!
//! A change that a power loss must not undo waits for its sync, and only local rules overtake it.
//! Other changes wait for their write, which lets a killed process trust its disk at the next
//! start; a new local rule ends that wait. Both waits are bounded. `journal/agent-threads.md` and
//! `journal/reboot-rule.md` have the reasoning and the measurements.

mod snapshot;
mod synchronizer;

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flooddrop_core::Action;
use flooddrop_filter::Filter;
use flooddrop_node::{Event, EventKind};
use parking_lot::{Condvar, Mutex};

use self::snapshot::{apply_atomically, apply_snapshot, replace_in_background};
use self::synchronizer::Synchronizer;
use crate::alerts::AlertCode;
use crate::context::AgentContext;
use crate::storage::{MarkFile, WriteSequence};

/// Past this the control thread blocks, so it stops reading the log.
const MAX_QUEUED_STEPS: usize = 16_384;
/// A slow disk delays a change from the log until the control thread's first input after this.
const WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// A change is applied without its sync after this. Later ones do not wait until that sync has ended.
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// An import enters the filter this many rules at a time, so that a local rule waits only for one slice.
const IMPORT_SLICE_LENGTH: usize = 4096;

type EventSink = Box<dyn Fn(Vec<Event>) + Send + Sync>;

pub(crate) enum Step {
    /// Holds the later steps until this write has been attempted.
    AwaitWrite(WriteSequence),
    /// Holds the later steps, other than new local rules, until this sync has been attempted.
    AwaitSync(WriteSequence),
    WriteMark(Bytes),
    Apply(Vec<Event>),
    /// Renews the data plane's lease. It takes the path of a withdrawal, and so proves that path.
    RenewLease,
    /// Ends the rules that the kernel has from an earlier process, before this one has any.
    DiscardInheritedRules,
    /// Releases a reply, now that the filter enforces everything that the reply reflects.
    Reply(Box<dyn FnOnce() + Send>),
}

const fn concerns_one_rule(event: &Event) -> bool {
    !matches!(
        event.kind,
        EventKind::Policy(_) | EventKind::Snapshot { .. }
    )
}

const fn is_global_rule_change(event: &Event) -> bool {
    event.revision.is_some() && concerns_one_rule(event)
}

/// Returns whether `event` ends or replaces an allowlist entry. A later event may cover the entry's
/// traffic again, or end the rule that would drop it.
fn may_narrow_allowlist(event: &Event, filter: &Filter) -> bool {
    match &event.kind {
        EventKind::Update(entry) => {
            entry.rule.decode_match().0 == Action::Allow
                || filter.has_allowlist_entry(entry.rule.decode_id())
        }
        EventKind::Withdraw(rule) | EventKind::Expire(rule) | EventKind::Merge { rule, .. } => {
            rule.decode_match().0 == Action::Allow
        }
        _ => false,
    }
}

/// Returns whether `events` may take effect in `filter` in slices. They must only change global
/// rules, narrow no allowlist entry, and install none after a rule that drops.
fn is_divisible(events: &[Event], filter: &Filter) -> bool {
    let drop_flags = events.iter().filter_map(|event| match &event.kind {
        EventKind::Create(entry) | EventKind::Update(entry) => {
            Some(entry.rule.decode_match().0 != Action::Allow)
        }
        _ => None,
    });
    events
        .iter()
        .all(|event| is_global_rule_change(event) && !may_narrow_allowlist(event, filter))
        && drop_flags.is_sorted()
}

/// Returns whether `events` only create rules, or only end them. Between the slices of any other
/// batch, a packet that is dropped before and after it could pass.
fn is_monotonic(events: &[Event]) -> bool {
    let mut kinds = events.iter().map(|event| &event.kind);
    kinds
        .clone()
        .all(|kind| matches!(kind, EventKind::Create(_)))
        || !kinds.any(|kind| matches!(kind, EventKind::Create(_) | EventKind::Update(_)))
}

fn is_large_snapshot(events: &[Event]) -> bool {
    matches!(
        events,
        [Event { kind: EventKind::Snapshot { rules, .. }, .. }] if rules.len() > IMPORT_SLICE_LENGTH
    )
}

impl Step {
    /// Returns whether a later change of the local rules may run before this step.
    fn is_independent_of_local_rules(&self) -> bool {
        !matches!(self, Self::Apply(events) if !events.iter().all(is_global_rule_change))
    }

    fn changes_only_local_rules(&self) -> bool {
        let is_local = |event: &Event| event.revision.is_none() && concerns_one_rule(event);
        matches!(self, Self::Apply(events) if events.iter().all(is_local))
    }

    fn creates_local_rule(&self) -> bool {
        let is_local_creation =
            |event: &Event| event.revision.is_none() && matches!(event.kind, EventKind::Create(_));
        matches!(self, Self::Apply(events) if events.iter().any(is_local_creation))
    }
}

/// Decides when each step may run. It has no I/O.
#[derive(Default)]
struct StepQueue {
    /// Each step, with the time at which it stops waiting for the disk.
    steps: VecDeque<(Instant, Step)>,
    /// The remainder of the import in progress. It precedes `steps`.
    import: std::vec::IntoIter<Event>,
    written: WriteSequence,
    /// The last sync that the steps stopped waiting for.
    skipped_sync: WriteSequence,
    is_closed: bool,
}

impl StepQueue {
    fn push_steps(&mut self, now: Instant, steps: Vec<Step>) {
        let is_urgent = steps.iter().any(Step::creates_local_rule);
        for step in steps {
            let timeout = if matches!(step, Step::AwaitSync(_)) {
                SYNC_TIMEOUT
            } else {
                WRITE_TIMEOUT
            };
            self.steps.push_back((now + timeout, step));
        }
        if is_urgent {
            for (deadline, step) in &mut self.steps {
                if matches!(step, Step::AwaitWrite(_)) {
                    *deadline = now;
                }
            }
        }
    }

    fn is_disk_stalled(&self) -> bool {
        self.skipped_sync > self.written
    }

    fn is_first_step_runnable(&self, now: Instant) -> bool {
        self.steps
            .front()
            .is_some_and(|(deadline, step)| match step {
                Step::AwaitSync(_) if self.is_disk_stalled() => true,
                Step::AwaitWrite(sequence) | Step::AwaitSync(sequence) => {
                    *sequence <= self.written || *deadline <= now
                }
                _ => true,
            })
    }

    fn has_runnable_step(&self, now: Instant) -> bool {
        let steps = self.steps.iter().map(|(_, step)| step);
        let mut overtaking = steps
            .filter(|step| !step.is_independent_of_local_rules())
            .take_while(|step| step.changes_only_local_rules());
        self.is_first_step_runnable(now) || overtaking.any(Step::creates_local_rule)
    }

    fn poll_step(&mut self, now: Instant) -> Option<Step> {
        if self.import.len() == 0 {
            if self.is_first_step_runnable(now) {
                let (_, step) = self.steps.pop_front()?;
                if let Step::AwaitSync(sequence) = step {
                    self.skipped_sync = sequence;
                }
                return Some(step);
            } else if !self.has_runnable_step(now) {
                return None;
            }
        }
        let events = self
            .take_overtaking_events()
            .unwrap_or_else(|| self.import.by_ref().take(IMPORT_SLICE_LENGTH).collect());
        if self.import.len() == 0 {
            // Frees the import's buffer.
            self.import = std::vec::IntoIter::default();
        }
        Some(Step::Apply(events))
    }

    /// Removes a change of the local rules that may run before the earlier steps.
    fn take_overtaking_events(&mut self) -> Option<Vec<Event>> {
        let mut steps = self.steps.iter();
        let index = steps
            .position(|(_, step)| !step.is_independent_of_local_rules())
            .filter(|index| self.steps[*index].1.changes_only_local_rules())?;
        match self.steps.remove(index) {
            Some((_, Step::Apply(events))) => Some(events),
            _ => None,
        }
    }
}

/// The storage thread runs the steps that its write has released, which saves two thread wake-ups
/// per batch. The enforcer thread runs the others, and takes over when the disk is slow.
pub(crate) struct Enforcer {
    queue: Mutex<StepQueue>,
    runnable: Condvar,
    shortened: Condvar,
    /// Locked while steps run, which keeps them in order.
    mark_file: Mutex<MarkFile>,
    publish_events: EventSink,
    synchronizer: Synchronizer,
}

impl Enforcer {
    pub(crate) fn new(runtime_directory: &Path, publish_events: EventSink) -> Self {
        Self {
            queue: Mutex::default(),
            runnable: Condvar::new(),
            shortened: Condvar::new(),
            mark_file: Mutex::new(MarkFile::new(runtime_directory)),
            publish_events,
            synchronizer: Synchronizer::default(),
        }
    }

    /// Queues `steps`. Call it after every input, even with no steps: it also notices an overdue write.
    pub(crate) fn submit_steps(&self, steps: Vec<Step>) {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        queue.push_steps(now, steps);
        while queue.has_runnable_step(now) && !queue.is_closed {
            self.runnable.notify_one();
            if queue.steps.len() <= MAX_QUEUED_STEPS {
                break;
            }
            self.shortened.wait(&mut queue);
        }
    }

    /// Reports that every write up to `sequence` has been attempted, and runs the released steps.
    pub(crate) fn acknowledge_writes(&self, context: &AgentContext, sequence: WriteSequence) {
        let mut mark_file = self.mark_file.lock();
        self.queue.lock().written = sequence;
        self.report_stalled_disk(context);
        self.run_steps(context, &mut mark_file);
    }

    /// The enforcer thread. It returns after [`Self::close_queue`].
    pub(crate) fn run_loop(&self, context: &AgentContext) {
        loop {
            let mut queue = self.queue.lock();
            self.runnable.wait_while(&mut queue, |queue| {
                !queue.is_closed && !queue.has_runnable_step(Instant::now())
            });
            if queue.is_closed {
                return;
            }
            drop(queue);
            self.run_steps(context, &mut self.mark_file.lock());
        }
    }

    pub(crate) fn close_queue(&self) {
        self.queue.lock().is_closed = true;
        self.runnable.notify_one();
        self.shortened.notify_one();
    }

    fn report_stalled_disk(&self, context: &AgentContext) {
        let message = self.queue.lock().is_disk_stalled().then(|| {
            "a sync has taken over 1 s; changes are applied, but a power loss could undo them"
                .to_owned()
        });
        context.alerts.set_alert(AlertCode::StorageFailing, message);
    }

    fn take_step(&self) -> Option<Step> {
        let step = self.queue.lock().poll_step(Instant::now());
        self.shortened.notify_one();
        step
    }

    fn apply_events(&self, context: &AgentContext, events: Vec<Event>) {
        apply_atomically(&context.filter, &events);
        self.synchronizer.synchronize_rules(context);
        (self.publish_events)(events);
    }

    /// Applies a change of the local rules that may run before the earlier steps, and returns it.
    fn apply_local_step(&self, context: &AgentContext) -> Option<Vec<Event>> {
        let events = self.queue.lock().take_overtaking_events()?;
        self.apply_events(context, events.clone());
        Some(events)
    }

    /// Applies `events`, which must be divisible, so that no local rule waits for all of them.
    fn apply_large_batch(&self, context: &AgentContext, events: Vec<Event>) {
        if is_monotonic(&events) {
            self.queue.lock().import = events.into_iter();
            return;
        }
        let filter = &context.filter;
        let prepare = || filter.prepare_changes(events.iter().flat_map(Event::iter_filter_changes));
        replace_in_background(filter, prepare, || self.apply_local_step(context));
        self.synchronizer.synchronize_rules(context);
        let mut events = events.into_iter();
        while events.len() > 0 {
            (self.publish_events)(events.by_ref().take(IMPORT_SLICE_LENGTH).collect());
            while self.apply_local_step(context).is_some() {}
        }
    }

    fn run_steps(&self, context: &AgentContext, mark_file: &mut MarkFile) {
        let counters = &context.counters;
        while let Some(step) = self.take_step() {
            match step {
                Step::AwaitWrite(sequence) => counters
                    .storage_timeouts
                    .add_count((sequence > self.queue.lock().written).into()),
                Step::AwaitSync(_) => self.report_stalled_disk(context),
                Step::WriteMark(mark) => counters
                    .storage_errors
                    .add_count(mark_file.write_mark(&mark).is_err().into()),
                Step::Apply(events)
                    if events.len() > IMPORT_SLICE_LENGTH
                        && is_divisible(&events, &context.filter) =>
                {
                    self.apply_large_batch(context, events);
                }
                // The first event of a process is its snapshot, so nothing overtakes that one.
                Step::Apply(mut events)
                    if is_large_snapshot(&events) && self.synchronizer.has_started() =>
                {
                    apply_snapshot(&context.filter, &mut events[0], || {
                        self.apply_local_step(context)
                    });
                    self.synchronizer.synchronize_rules(context);
                    (self.publish_events)(events);
                }
                Step::Apply(events) => self.apply_events(context, events),
                Step::RenewLease => self.synchronizer.renew_lease(context),
                // An error also lets every packet pass.
                Step::DiscardInheritedRules => drop(context.data_plane.synchronize_rules()),
                Step::Reply(send_reply) => send_reply(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Revision, RuleId};
    use flooddrop_node::EnforcedRule;

    use super::*;
    use crate::fixtures::build_rule;

    fn build_creation(id: RuleId) -> Step {
        let kind = EventKind::Create(EnforcedRule {
            rule: (&build_rule(id, "dst_addr=192.0.2.1")).into(),
            is_observed: false,
        });
        Step::Apply(vec![Event {
            revision: (!id.is_local()).then_some(Revision(1)),
            kind,
        }])
    }

    fn count_runnable_steps(queue: &mut StepQueue, now: Instant) -> usize {
        std::iter::from_fn(|| queue.poll_step(now)).count()
    }

    fn build_blocked_queue(now: Instant) -> StepQueue {
        let mut queue = StepQueue::default();
        let steps = vec![
            Step::AwaitWrite(WriteSequence(1)),
            Step::WriteMark(Bytes::new()),
            build_creation(RuleId::Global(1)),
        ];
        queue.push_steps(now, steps);
        assert_eq!(count_runnable_steps(&mut queue, now), 0);
        queue
    }

    fn build_events(id: RuleId, count: usize) -> Vec<Event> {
        let Step::Apply(events) = build_creation(id) else {
            unreachable!()
        };
        vec![events[0].clone(); count]
    }

    #[test]
    fn only_a_local_rule_overtakes_an_import() {
        let (now, mut queue) = (Instant::now(), StepQueue::default());
        queue.import = build_events(RuleId::Global(1), IMPORT_SLICE_LENGTH + 1).into_iter();
        let mixed_events = [RuleId::Global(3), RuleId::Local(2)].map(|id| build_events(id, 2));
        let batches = [
            build_events(RuleId::Global(2), 2),
            build_events(RuleId::Local(1), 3),
            mixed_events.concat(),
            build_events(RuleId::Local(3), 5),
        ];
        queue.push_steps(now, batches.map(Step::Apply).into());
        let lengths: Vec<_> = std::iter::from_fn(|| match queue.poll_step(now)? {
            Step::Apply(events) => Some(events.len()),
            _ => None,
        })
        .collect();
        assert_eq!(lengths, [3, IMPORT_SLICE_LENGTH, 1, 2, 4, 5]);
    }

    #[test]
    fn import_with_an_allowlist_entry_after_a_drop_rule_is_atomic() {
        let mut events = build_events(RuleId::Global(1), 3);
        let mut allow_rule = build_rule(RuleId::Global(2), "src_addr=192.0.2.2");
        allow_rule.action = Action::Allow;
        events[1].kind = EventKind::Create(EnforcedRule {
            rule: (&allow_rule).into(),
            is_observed: false,
        });
        assert!(!is_divisible(&events, &Filter::new()));
        assert!(is_divisible(&events[1..], &Filter::new()));
    }

    #[test]
    fn batch_that_ends_or_replaces_an_allowlist_entry_is_atomic() {
        let [allow_entry, drop_entry] = [Action::Allow, Action::Drop].map(|action| {
            let mut rule = build_rule(RuleId::Global(1), "src_addr=192.0.2.2");
            rule.action = action;
            EnforcedRule {
                rule: (&rule).into(),
                is_observed: false,
            }
        });
        let build_batch = |kind| {
            [Event {
                revision: Some(Revision(1)),
                kind,
            }]
        };
        let filter = Filter::new();
        let update = EventKind::Update(drop_entry.clone());
        for kind in [update.clone(), EventKind::Withdraw(drop_entry.rule)] {
            assert!(is_divisible(&build_batch(kind), &filter));
        }
        apply_atomically(
            &filter,
            &build_batch(EventKind::Create(allow_entry.clone())),
        );
        for kind in [
            EventKind::Withdraw(allow_entry.rule.clone()),
            EventKind::Expire(allow_entry.rule.clone()),
            EventKind::Update(allow_entry),
            update,
        ] {
            let batch = build_batch(kind);
            assert!(!is_divisible(&batch, &filter), "{batch:?}");
        }
    }

    #[test]
    fn global_rule_waits_for_its_write() {
        let now = Instant::now();
        let mut queue = build_blocked_queue(now);
        queue.written = WriteSequence(1);
        assert_eq!(count_runnable_steps(&mut queue, now), 3);
    }

    #[test]
    fn stalled_disk_delays_a_global_rule_only_until_the_timeout() {
        let now = Instant::now();
        let mut queue = build_blocked_queue(now);
        assert_eq!(count_runnable_steps(&mut queue, now + WRITE_TIMEOUT / 2), 0);
        assert_eq!(count_runnable_steps(&mut queue, now + WRITE_TIMEOUT), 3);
    }

    #[test]
    fn change_waits_for_its_sync_while_a_local_rule_overtakes_it() {
        let (now, mut queue) = (Instant::now(), StepQueue::default());
        let build_batch = |number| {
            vec![
                Step::AwaitSync(WriteSequence(number)),
                build_creation(RuleId::Global(number)),
            ]
        };
        queue.push_steps(now, build_batch(1));
        queue.push_steps(now, vec![build_creation(RuleId::Local(1))]);
        assert!(queue.poll_step(now).unwrap().creates_local_rule());
        assert_eq!(count_runnable_steps(&mut queue, now + SYNC_TIMEOUT / 2), 0);

        let now = now + SYNC_TIMEOUT;
        queue.push_steps(now, build_batch(2));
        assert_eq!(count_runnable_steps(&mut queue, now), 4);
        assert!(queue.is_disk_stalled());
        queue.written = WriteSequence(2);
        queue.push_steps(now, build_batch(3));
        assert_eq!(count_runnable_steps(&mut queue, now), 0);
    }

    #[test]
    fn stalled_disk_does_not_delay_a_local_rule() {
        let now = Instant::now();
        let mut queue = build_blocked_queue(now);
        queue.push_steps(
            now,
            vec![
                Step::AwaitWrite(WriteSequence(2)),
                build_creation(RuleId::Local(1)),
            ],
        );
        assert_eq!(count_runnable_steps(&mut queue, now), 5);
    }
}
