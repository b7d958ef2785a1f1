//! Decides when each step may run. It has no I/O.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flooddrop_node::{Atomicity, BatchKind, Event, EventBatch, EventKind};

use crate::meter::MAX_BLOCKING_READ_COUNT;
use crate::storage::WriteSequence;

/// A slow disk delays a change from the log until the control thread's first input after this.
const WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// A change is applied without its sync after this. Later ones do not wait until that sync has ended.
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// An import enters the filter this many rules at a time, so that a local rule waits only for one slice.
pub(super) const IMPORT_SLICE_LENGTH: usize = 4096;

const DIVISIBLE: BatchKind = BatchKind::Incremental(Atomicity::Divisible);

pub(crate) enum Step {
    /// Holds the later steps until this write has been attempted.
    AwaitWrite(WriteSequence),
    /// Holds the later steps, other than new local rules, until this sync has been attempted.
    AwaitSync(WriteSequence),
    WriteMark(Bytes),
    Apply(EventBatch),
    /// Renews the data plane's lease. It takes the path of a withdrawal, and so proves that path.
    RenewLease,
    /// Ends the rules that the kernel has from an earlier process, before this one has any.
    DiscardInheritedRules,
    /// Releases a reply, now that the filter enforces everything that the reply reflects.
    Reply(Box<dyn FnOnce() + Send>),
}

impl Step {
    /// Returns whether a later change of the local rules may run before this step.
    const fn is_independent_of_local_rules(&self) -> bool {
        match self {
            Self::Apply(batch) => matches!(batch.kind, BatchKind::Incremental(_)),
            _ => true,
        }
    }

    /// Returns the batch of this step, if it is short and changes only global rules.
    fn find_mergeable_batch(&mut self) -> Option<&mut EventBatch> {
        let Self::Apply(batch) = self else {
            return None;
        };
        let is_mergeable = matches!(batch.kind, BatchKind::Incremental(_))
            && batch.events.len() < MAX_BLOCKING_READ_COUNT
            && !(batch.events.iter()).any(|event| matches!(event.kind, EventKind::Policy(_)));
        is_mergeable.then_some(batch)
    }

    fn changes_only_local_rules(&self) -> bool {
        matches!(self, Self::Apply(batch) if batch.kind == BatchKind::Local)
    }

    const fn creates_local_rule(&self) -> bool {
        matches!(self, Self::Apply(batch) if batch.creates_local_rule)
    }
}

#[derive(Default)]
pub(super) struct StepQueue {
    /// Each step, with the time at which it stops waiting for the disk.
    steps: VecDeque<(Instant, Step)>,
    /// The remainder of the import in progress. It precedes `steps`.
    import: std::vec::IntoIter<Event>,
    pub(super) written: WriteSequence,
    /// The last sync that the steps stopped waiting for.
    skipped_sync: WriteSequence,
    pub(super) is_closed: bool,
}

impl StepQueue {
    pub(super) fn count_steps(&self) -> usize {
        self.steps.len()
    }

    pub(super) fn push_steps(&mut self, now: Instant, steps: Vec<Step>) {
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

    pub(super) fn is_disk_stalled(&self) -> bool {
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

    pub(super) fn has_runnable_step(&self, now: Instant) -> bool {
        let steps = self.steps.iter().map(|(_, step)| step);
        let mut overtaking = steps
            .filter(|step| !step.is_independent_of_local_rules())
            .take_while(|step| step.changes_only_local_rules());
        self.is_first_step_runnable(now) || overtaking.any(Step::creates_local_rule)
    }

    /// Moves the events of the first step into the next batch, if nothing delays that one. The filter
    /// then copies and publishes its pages once, so an enforcer that is behind needs less time per change.
    fn merge_first_batch(&mut self) -> Option<()> {
        let mut steps = self.steps.iter_mut().map(|(_, step)| step);
        let earlier = steps.next()?.find_mergeable_batch()?;
        let later = steps
            .find(|step| match step {
                Step::AwaitWrite(sequence) | Step::AwaitSync(sequence) => *sequence > self.written,
                step => !matches!(step, Step::WriteMark(_)),
            })?
            .find_mergeable_batch()?;
        if earlier.events.len() + later.events.len() > MAX_BLOCKING_READ_COUNT {
            return None;
        }
        earlier.events.append(&mut later.events);
        later.events = std::mem::take(&mut earlier.events);
        later.kind = BatchKind::Incremental(Atomicity::Immediate);
        self.steps.pop_front().map(drop)
    }

    /// Returns the next step. A long divisible batch is returned in slices, and short batches together.
    pub(super) fn poll_step(&mut self, now: Instant) -> Option<Step> {
        while self.merge_first_batch().is_some() {}
        if self.import.len() == 0 && self.is_first_step_runnable(now) {
            match self.steps.pop_front()?.1 {
                Step::Apply(batch)
                    if batch.kind == DIVISIBLE && batch.events.len() > IMPORT_SLICE_LENGTH =>
                {
                    self.import = batch.events.into_iter();
                }
                step @ Step::AwaitSync(sequence) => {
                    self.skipped_sync = sequence;
                    return Some(step);
                }
                step => return Some(step),
            }
        } else if self.import.len() == 0 && !self.has_runnable_step(now) {
            return None;
        }
        let batch = self.take_overtaking_batch().unwrap_or_else(|| EventBatch {
            kind: DIVISIBLE,
            creates_local_rule: false,
            events: self.import.by_ref().take(IMPORT_SLICE_LENGTH).collect(),
        });
        if self.import.len() == 0 {
            // Frees the import's buffer.
            self.import = std::vec::IntoIter::default();
        }
        Some(Step::Apply(batch))
    }

    /// Removes a change of the local rules that may run before the earlier steps.
    pub(super) fn take_overtaking_batch(&mut self) -> Option<EventBatch> {
        let mut steps = self.steps.iter();
        let index = steps
            .position(|(_, step)| !step.is_independent_of_local_rules())
            .filter(|index| self.steps[*index].1.changes_only_local_rules())?;
        match self.steps.remove(index) {
            Some((_, Step::Apply(batch))) => Some(batch),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Revision, RuleId};
    use flooddrop_node::EnforcedRule;

    use super::*;
    use crate::fixtures::build_rule;

    fn build_events(id: RuleId, count: usize) -> Vec<Event> {
        let kind = EventKind::Create(EnforcedRule {
            rule: (&build_rule(id, "dst_addr=192.0.2.1")).into(),
            is_observed: false,
        });
        let revision = (!id.is_local()).then_some(Revision(1));
        vec![Event { revision, kind }; count]
    }

    fn build_step(events: Vec<Event>) -> Step {
        Step::Apply(EventBatch::new(events, false))
    }

    fn build_creation(id: RuleId) -> Step {
        build_step(build_events(id, 1))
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

    #[test]
    fn only_a_local_rule_overtakes_an_import() {
        let (now, mut queue) = (Instant::now(), StepQueue::default());
        let mixed_events = [RuleId::Global(3), RuleId::Local(2)].map(|id| build_events(id, 2));
        let batches = [
            build_events(RuleId::Global(1), IMPORT_SLICE_LENGTH + 1),
            build_events(RuleId::Global(2), 2),
            build_events(RuleId::Local(1), 3),
            mixed_events.concat(),
            build_events(RuleId::Local(3), 5),
        ];
        queue.push_steps(now, batches.map(build_step).into());
        let lengths: Vec<_> = std::iter::from_fn(|| match queue.poll_step(now)? {
            Step::Apply(batch) => Some(batch.events.len()),
            _ => None,
        })
        .collect();
        assert_eq!(lengths, [3, IMPORT_SLICE_LENGTH, 1, 2, 4, 5]);
    }

    #[test]
    fn queued_batches_merge_in_order_up_to_a_pending_sync_a_reply_or_the_length_limit() {
        let (now, mut queue) = (Instant::now(), StepQueue::default());
        queue.written = WriteSequence(1);
        let steps = vec![
            build_creation(RuleId::Global(1)),
            Step::AwaitSync(WriteSequence(1)),
            Step::WriteMark(Bytes::new()),
            build_creation(RuleId::Global(2)),
            Step::Reply(Box::new(|| ())),
            build_creation(RuleId::Global(3)),
            build_step(build_events(RuleId::Global(4), MAX_BLOCKING_READ_COUNT - 1)),
            build_creation(RuleId::Global(5)),
            Step::AwaitSync(WriteSequence(2)),
            build_creation(RuleId::Global(6)),
        ];
        queue.push_steps(now, steps);
        let batches: Vec<_> = std::iter::from_fn(|| queue.poll_step(now))
            .filter_map(|step| match step {
                Step::Apply(batch) => Some(batch.events),
                _ => None,
            })
            .collect();
        let expected = [
            vec![(1, 1), (2, 1)],
            vec![(3, 1), (4, MAX_BLOCKING_READ_COUNT - 1)],
            vec![(5, 1)],
        ]
        .map(|runs| {
            let runs = runs.into_iter();
            (runs.flat_map(|(id, count)| build_events(RuleId::Global(id), count)))
                .collect::<Vec<_>>()
        });
        assert_eq!(batches, expected);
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
