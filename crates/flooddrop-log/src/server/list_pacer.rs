//! How fast the leader lets the log write long lists and expire their rules.
//!
//! These changes take few bytes, so the egress budget does not limit them. But every server spends
//! CPU time on each, ahead of any later urgent change. So their rate follows the queueing delay.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::Submission;
use crate::machine::MAX_STEP_CHANGES;
use crate::timing::TICK_INTERVAL;

/// An agent's control thread and its filter's each spend under 2 µs on a change.
const MAX_CHANGES_PER_S: f64 = 300_000.0;
/// A million changes then take 200 s.
const MIN_CHANGES_PER_S: f64 = 5000.0;
/// The first rate while urgent writes keep arriving, which a rate that is too high would delay.
const INITIAL_CHANGES_PER_S: f64 = 10_000.0;
/// The factors by which the rate can change per round trip. A delay shows one round trip late, so
/// the rate exceeds what servers can apply by about the greater.
const MIN_GAIN: f64 = 0.25;
const MAX_GAIN: f64 = 1.4;
/// Without a WAN, the delay of a step still takes this long to show.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(50);
/// While a command is this much later than usual, the replicas are still busy with earlier steps.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(20);

/// What the leader has measured of its commands.
#[derive(Clone, Copy)]
pub(super) struct CommandDelays {
    /// From a command to its subscribers' acknowledgements, and the part of that spent in queues.
    pub(super) round_trip: Duration,
    pub(super) queueing_delay: Duration,
    /// The queueing delay at which the rate is stable.
    pub(super) target_delay: Duration,
    pub(super) has_urgent_writes: bool,
    /// How much longer than the shortest commit the oldest uncommitted command has taken.
    pub(super) commit_delay: Duration,
}

#[derive(Default)]
pub(super) struct ListPacer {
    /// Set while servers receive changes. Until then only the replicas work.
    changes_per_s: Option<f64>,
    last_step_at: MonotonicTime,
    /// The last step that was due, even if it was skipped.
    last_attempt_at: MonotonicTime,
    /// A list that is in consensus gets steps until this time, so that it loses no round trip.
    list_expected_until: MonotonicTime,
    queued_list_id: Option<u64>,
}

impl ListPacer {
    /// Says that the request `request_id` commits an upload.
    pub(super) const fn record_list(&mut self, request_id: u64) {
        self.queued_list_id = Some(request_id);
    }

    /// Says that a command with `submissions` will be applied at about `commit_time`.
    pub(super) fn record_command(
        &mut self,
        commit_time: MonotonicTime,
        submissions: &[Submission],
    ) {
        let is_included = |id: &mut u64| submissions.iter().any(|it| it.request_id == *id);
        if self.queued_list_id.take_if(is_included).is_some() {
            self.list_expected_until = commit_time;
        }
    }

    /// Returns when the next step is due, if the state `has_work` or soon may have.
    pub(super) fn get_next_step_time(&self, has_work: bool) -> Option<MonotonicTime> {
        let rate = self.changes_per_s.unwrap_or(MAX_CHANGES_PER_S);
        let interval = Duration::from_secs_f64(MAX_STEP_CHANGES as f64 / rate);
        let time = self.last_attempt_at + interval.min(TICK_INTERVAL);
        (has_work || time < self.list_expected_until).then_some(time)
    }

    /// Returns how many changes the command at `now` may write, if it is a step. Servers receive
    /// changes once the state `is_writing`.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "a positive count below `MAX_STEP_CHANGES`"
    )]
    pub(super) fn start_step(
        &mut self,
        now: MonotonicTime,
        is_writing: bool,
        delays: CommandDelays,
    ) -> Option<usize> {
        let elapsed = (now - std::mem::replace(&mut self.last_attempt_at, now)).min(TICK_INTERVAL);
        let gain =
            (delays.target_delay.div_duration_f64(delays.queueing_delay)).clamp(MIN_GAIN, MAX_GAIN);
        let round_trips = elapsed.div_duration_f64(delays.round_trip.max(MIN_ROUND_TRIP));
        let initial_rate = if delays.has_urgent_writes {
            INITIAL_CHANGES_PER_S
        } else {
            MAX_CHANGES_PER_S
        };
        let rate = (self.changes_per_s.unwrap_or(initial_rate) * gain.powf(round_trips.min(1.0)))
            .clamp(MIN_CHANGES_PER_S, MAX_CHANGES_PER_S);
        self.changes_per_s = is_writing.then_some(rate);
        let change_count = ((rate * elapsed.as_secs_f64()) as usize).min(MAX_STEP_CHANGES);
        // Other writes may cause the delay, and must not stop the list.
        if delays.commit_delay > MAX_COMMIT_DELAY && now - self.last_step_at < TICK_INTERVAL {
            return None;
        }
        self.last_step_at = now;
        Some(change_count.max(1))
    }
}
