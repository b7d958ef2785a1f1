//! The node's timers. None of them waits for a round, because a quiet site runs few.

use std::time::Duration;

use flooddrop_core::MonotonicTime;
use flooddrop_site::RoundTrigger;

use super::Node;

/// How often log time is compared with the monotonic clock while no round does so.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Above the longest interval between rounds, so that a deferrable timer never wakes the agent itself.
const DEFERRAL_SLACK: Duration = Duration::from_millis(250);

/// In the order in which timers that are due together run.
#[derive(Clone, Copy, Debug)]
enum Timer {
    /// When to compare the monotonic clock with log time, to notice a suspension.
    ClockCheck,
    /// When to mine the last round's headers. That follows the enforcement of the round's rules.
    Mining,
    /// When to contribute without the round's direct query.
    DirectQuery,
    /// When to start a round for surprising samples.
    Onset,
    /// When the site exchange starts a round, or repeats a message.
    Site,
    /// When an aggregator of the exchange between sites sends its updates.
    Fleet,
    /// When the log client repeats a request, or changes its upstream.
    Log,
    /// When to rewrite the record file after a failed write.
    StorageRetry,
    /// When to store the detector's baseline.
    BaselineWrite,
    /// When to fetch a peer's local rules and site overrides.
    Repair,
    /// When the next local rule expires.
    RuleExpiry,
    /// When a starting server stops waiting for its site's overrides.
    OverrideWait,
}

impl Timer {
    const ALL: [Self; 12] = [
        Self::ClockCheck,
        Self::Mining,
        Self::DirectQuery,
        Self::Onset,
        Self::Site,
        Self::Fleet,
        Self::Log,
        Self::StorageRetry,
        Self::BaselineWrite,
        Self::Repair,
        Self::RuleExpiry,
        Self::OverrideWait,
    ];

    /// Returns how long the timer may wait for another one's wake-up.
    const fn get_slack(self) -> Duration {
        match self {
            Self::ClockCheck | Self::StorageRetry | Self::BaselineWrite => DEFERRAL_SLACK,
            _ => Duration::ZERO,
        }
    }
}

impl Node {
    /// Returns when to call [`handle_timeout`](Self::handle_timeout). If that time has been reached,
    /// call it without waiting for a timer tick.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let deadlines = Timer::ALL
            .into_iter()
            .filter_map(|timer| Some(self.get_deadline(timer)? + timer.get_slack()));
        deadlines.fold(MonotonicTime::MAX, MonotonicTime::min)
    }

    /// Runs the timers that are due. Pass in waiting datagrams and samples first.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.begin_input(now);
        for timer in Timer::ALL {
            if self.get_deadline(timer).is_some_and(|time| time <= now) {
                self.run_timer(timer);
            }
        }
        self.finish_input();
    }

    fn get_deadline(&self, timer: Timer) -> Option<MonotonicTime> {
        match timer {
            Timer::ClockCheck => Some(self.clock_check_time + CLOCK_CHECK_INTERVAL),
            Timer::Mining => {
                (self.detection.detector.has_due_proposals()).then_some(self.clock.now)
            }
            Timer::DirectQuery => self.onset.deferred_round.map(|(_, time)| time),
            Timer::Onset => self.get_onset_deadline(),
            Timer::Site => Some(self.site.poll_timeout()),
            Timer::Fleet => self.fleet.poll_timeout(),
            Timer::Log => Some(self.log.poll_timeout()),
            Timer::StorageRetry => self.record_file.get_retry_time(),
            Timer::BaselineWrite => Some(self.detection.next_baseline_write),
            Timer::Repair => self.repair.poll_timeout(),
            Timer::RuleExpiry => self.enforcement.local_rules.next_expiry(),
            Timer::OverrideWait => {
                (self.startup.override_wait.as_ref()).map(|wait| wait.get_deadline(&self.site_view))
            }
        }
    }

    fn run_timer(&mut self, timer: Timer) {
        let now = self.clock.now;
        match timer {
            Timer::ClockCheck => self.correct_lost_time(self.clock.lost_time.read_site_time(now)),
            Timer::Mining => self.propose_due_queries(),
            Timer::DirectQuery => self.send_deferred_contribution(),
            Timer::Onset => drop(self.site.request_round(now, RoundTrigger::Onset)),
            Timer::Site => self.site.handle_timeout(now),
            Timer::Fleet => self.fleet.handle_timeout(now),
            Timer::Log => {
                self.log.handle_timeout(now);
                self.update_log_clock_offset();
            }
            Timer::StorageRetry => {
                let command = self.record_file.poll_retry(now, self.log.state());
                self.queue_write(command);
            }
            Timer::BaselineWrite => self.store_baseline(now),
            // Every input does these.
            Timer::Repair | Timer::RuleExpiry | Timer::OverrideWait => {}
        }
    }
}
