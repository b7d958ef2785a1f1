//! Carries out the node's ordered effects: stored record, high-water mark, filter change, reply.
//!
//! Safety needs only the mark to precede the filter change. Waiting for the record too lets a
//! killed process trust its disk at the next start, so that wait is bounded, and a new local rule
//! ends it at once. `journal/agent-threads.md` has the reasoning and the measurements.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flooddrop_node::{Event, EventKind};

use crate::context::{AgentContext, read_system_unix_ms};
use crate::storage::{MarkFile, WriteTicket};

/// The longest that a slow disk delays a change from the log.
const WRITE_TIMEOUT: Duration = Duration::from_millis(50);

pub(crate) enum Step {
    /// Holds the later steps until this write has been attempted.
    AwaitWrite(WriteTicket),
    WriteMark(Bytes),
    Apply(Vec<Event>),
    /// Releases a reply, now that the filter enforces everything that the reply reflects.
    Reply(Box<dyn FnOnce() + Send>),
}

impl Step {
    fn creates_local_rule(&self) -> bool {
        let is_local_creation =
            |event: &Event| event.revision.is_none() && matches!(event.kind, EventKind::Create(_));
        matches!(self, Self::Apply(events) if events.iter().any(is_local_creation))
    }
}

pub(crate) enum EnforcerMessage {
    Steps(Vec<Step>),
    /// Every write up to this one has been attempted.
    Written(WriteTicket),
}

/// Decides when each step may run. It has no I/O.
#[derive(Default)]
struct StepQueue {
    /// Each step, with the time at which it stops waiting for the disk.
    steps: VecDeque<(Instant, Step)>,
    written: WriteTicket,
}

impl StepQueue {
    fn handle_message(&mut self, now: Instant, message: EnforcerMessage) {
        match message {
            EnforcerMessage::Written(ticket) => self.written = ticket,
            EnforcerMessage::Steps(steps) => {
                let is_urgent = steps.iter().any(Step::creates_local_rule);
                self.steps
                    .extend(steps.into_iter().map(|step| (now + WRITE_TIMEOUT, step)));
                if is_urgent {
                    self.steps
                        .iter_mut()
                        .for_each(|(deadline, _)| *deadline = now);
                }
            }
        }
    }

    fn poll_step(&mut self, now: Instant) -> Option<Step> {
        let is_runnable = |(deadline, step): &mut (Instant, Step)| match step {
            Step::AwaitWrite(ticket) => *ticket <= self.written || *deadline <= now,
            _ => true,
        };
        self.steps.pop_front_if(is_runnable).map(|(_, step)| step)
    }

    fn poll_timeout(&self, now: Instant) -> Duration {
        self.steps.front().map_or(Duration::MAX, |(deadline, _)| {
            deadline.saturating_duration_since(now)
        })
    }
}

pub(crate) struct Enforcer<'a> {
    context: &'a AgentContext,
    mark_file: MarkFile,
    queue: StepQueue,
}

impl<'a> Enforcer<'a> {
    pub(crate) fn new(context: &'a AgentContext) -> Self {
        Self {
            context,
            mark_file: MarkFile::new(&context.config.node.runtime_directory),
            queue: StepQueue::default(),
        }
    }

    /// Runs until every sender of `messages` has been dropped.
    pub(crate) fn run_loop(mut self, messages: &Receiver<EnforcerMessage>) {
        loop {
            match messages.recv_timeout(self.queue.poll_timeout(Instant::now())) {
                Ok(message) => self.queue.handle_message(Instant::now(), message),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let now = Instant::now();
            while let Some(step) = self.queue.poll_step(now) {
                self.run_step(step);
            }
        }
    }

    fn run_step(&mut self, step: Step) {
        let counters = &self.context.counters;
        match step {
            Step::AwaitWrite(ticket) => counters
                .storage_timeouts
                .add_count((ticket > self.queue.written).into()),
            Step::WriteMark(mark) => counters
                .storage_errors
                .add_count(self.mark_file.write_mark(&mark).is_err().into()),
            Step::Apply(events) => {
                let changes: Vec<_> = events.iter().flat_map(Event::iter_filter_changes).collect();
                self.context.filter.apply(&changes);
                self.context
                    .events
                    .append_events(read_system_unix_ms(), events);
            }
            Step::Reply(send_reply) => send_reply(),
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
            Step::AwaitWrite(WriteTicket(1)),
            Step::WriteMark(Bytes::new()),
            build_creation(RuleId::Global(1)),
        ];
        queue.handle_message(now, EnforcerMessage::Steps(steps));
        assert_eq!(count_runnable_steps(&mut queue, now), 0);
        queue
    }

    #[test]
    fn global_rule_waits_for_its_write() {
        let now = Instant::now();
        let mut queue = build_blocked_queue(now);
        queue.handle_message(now, EnforcerMessage::Written(WriteTicket(1)));
        assert_eq!(count_runnable_steps(&mut queue, now), 3);
    }

    #[test]
    fn stalled_disk_delays_a_global_rule_only_until_the_timeout() {
        let now = Instant::now();
        let mut queue = build_blocked_queue(now);
        assert_eq!(queue.poll_timeout(now), WRITE_TIMEOUT);
        assert_eq!(count_runnable_steps(&mut queue, now + WRITE_TIMEOUT), 3);
    }

    #[test]
    fn stalled_disk_does_not_delay_a_local_rule() {
        let now = Instant::now();
        let mut queue = build_blocked_queue(now);
        queue.handle_message(
            now,
            EnforcerMessage::Steps(vec![
                Step::AwaitWrite(WriteTicket(2)),
                build_creation(RuleId::Local(1)),
            ]),
        );
        assert_eq!(count_runnable_steps(&mut queue, now), 5);
    }
}
