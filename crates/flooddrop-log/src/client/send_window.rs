//! Limits how many requests of one priority are unanswered on a route.

use std::collections::BTreeSet;
use std::time::Duration;

use flooddrop_core::MonotonicTime;

use super::upstream_set::Route;
use super::{REQUEST_TIMEOUT, RequestId};
use crate::request::Priority;
use crate::timing::SEND_INTERVAL;
use crate::usage::Usage;
use crate::{Refusal, RefusalKind};

/// What a new route is sent before it has answered. Sending the whole backlog stalls both ends,
/// which causes the next failover; see `journal/overload.md`.
const INITIAL_CREDIT: usize = 4096;
/// The same for each burst of proposals. When all sites report the same victims, the rules of the
/// first round trip make most of the remaining proposals unnecessary.
const INITIAL_PROPOSAL_CREDIT: usize = 64;
/// The same for the parts of a list: 256 KiB, or 100 ms on a 20 Mbit/s link.
const INITIAL_PART_CREDIT: usize = 32;
/// The third new route within this time starts with this credit. The leader is then more probably
/// slow than dead, and the repetitions of 300 sites are what keeps it so.
const UNSTABLE_ROUTE_PERIOD: Duration = Duration::from_secs(5);
const UNSTABLE_ROUTE_CREDIT: usize = 16;
/// A proposal that has waited this long goes first, or a steady flow of new ones would starve it.
const MAX_ROTATION_AGE: Duration = Duration::from_millis(700);
/// The window grows by this factor in each round trip.
const CREDIT_PER_REPLY: usize = 4;

/// After the leader has refused a request as overload, this agent refuses the excess itself for so
/// long. The leader's refusals would otherwise take the bandwidth that it lacks.
const THROTTLE_DURATION: Duration = Duration::from_secs(3);
/// The fewest unanswered requests that a throttled agent allows. The leader queues as many for each
/// of 300 sites on a 20 Mbit/s link.
const MIN_THROTTLED_REQUESTS: f64 = 4.0;
/// Longer than a round trip, and no longer than a request may wait at the leader.
const THROUGHPUT_PERIOD: Duration = Duration::from_millis(750);

/// Twice what a site has pending at 3,000 changes a second. With 32, the acknowledgements of the start
/// of an overload overflowed a link of 10,000 packets a second.
const MIN_GATHERED_REQUESTS: usize = 6;
/// The interval of gathered requests grows by this factor with each packet.
const FLUSH_INTERVAL_GAIN: u32 = 4;
/// This many short requests fill a packet.
const MIN_FULL_FLUSH_REQUESTS: usize = 16;
/// A steady flow of routine requests waits at most this share of a reply's latency for its packet.
const FLUSH_LATENCY_DIVISOR: u32 = 4;

/// Whether a request must wait until this server is current, and its ID.
pub(super) type UnsentKey = (bool, RequestId);

pub(super) struct SendWindow {
    priority: Priority,
    pub(super) usage: Usage,
    pub(super) route: Option<Route>,
    /// The requests that have not been sent on the route.
    pub(super) unsent: BTreeSet<UnsentKey>,
    /// How many more may be sent.
    credit: usize,
    /// When routine requests were last sent together, and the least time until the next ones are.
    flush: (MonotonicTime, Duration),
    /// The least time from a request to its reply on this route.
    min_latency: Option<Duration>,
    /// When the last two changes of route repeated requests, the earlier first.
    repetition_times: [Option<MonotonicTime>; 2],
    /// The most unanswered requests, and when that limit ends.
    throttle: Option<(f64, MonotonicTime)>,
    /// The replies other than overload, with exponential decay, and the time of that count.
    recent_replies: (f64, MonotonicTime),
}

impl SendWindow {
    pub(super) fn new(priority: Priority) -> Self {
        let mut window = Self {
            priority,
            usage: Usage::default(),
            route: None,
            unsent: BTreeSet::new(),
            credit: 0,
            repetition_times: [None; 2],
            flush: (MonotonicTime::ZERO, Duration::ZERO),
            min_latency: None,
            throttle: None,
            recent_replies: (0.0, MonotonicTime::ZERO),
        };
        window.reset_credit();
        window
    }

    /// Starts on a new route, which has yet to be sent `unsent`.
    pub(super) fn restart(&mut self, now: MonotonicTime, unsent: impl Iterator<Item = UnsentKey>) {
        (self.unsent, self.min_latency) = (unsent.collect(), None);
        self.flush.1 = Duration::ZERO;
        self.reset_credit();
        if !self.unsent.is_empty() {
            let [earlier_time, last_time] = self.repetition_times;
            self.repetition_times = [last_time, Some(now)];
            if earlier_time.is_some_and(|time| now - time < UNSTABLE_ROUTE_PERIOD) {
                self.credit = UNSTABLE_ROUTE_CREDIT;
            }
        }
    }

    const fn reset_credit(&mut self) {
        self.credit = match self.priority {
            Priority::Automatic => INITIAL_PROPOSAL_CREDIT,
            Priority::Upload => INITIAL_PART_CREDIT,
            Priority::Urgent | Priority::Routine => INITIAL_CREDIT,
        };
    }

    /// Grows the window after a reply. The request's own credit returns with [`Self::remove_request`].
    pub(super) const fn add_reply_credit(&mut self) {
        self.credit = self.credit.saturating_add(CREDIT_PER_REPLY - 1);
    }

    /// Makes the window of parts follow the throughput. A reply takes two round trips, in which
    /// TCP's slow start grows by the same factor. A slow link gets a queue of at most 3 s.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "a count"
    )]
    pub(super) fn update_part_credit(&mut self, now: MonotonicTime) {
        if self.priority == Priority::Upload && !self.unsent.is_empty() {
            let growth = CREDIT_PER_REPLY * self.count_recent_replies(now) as usize;
            let sent_count = self.usage.request_count() - self.unsent.len();
            self.credit = (INITIAL_PART_CREDIT + growth).saturating_sub(sent_count);
        }
    }

    fn count_recent_replies(&self, now: MonotonicTime) -> f64 {
        let (count, counted_at) = self.recent_replies;
        count * (-(now - counted_at).div_duration_f64(THROUGHPUT_PERIOD)).exp()
    }

    pub(super) fn record_latency(&mut self, latency: Duration) {
        self.min_latency = Some(latency.min(self.min_latency.unwrap_or(Duration::MAX)));
    }

    /// Returns whether to send the unsent requests now. Like Nagle's algorithm, it gathers a steady
    /// flow of routine ones while many are pending. Otherwise the leader's TCP acknowledgements of
    /// 300 sites, which no budget limits, would fill a slow link.
    pub(super) fn poll_flush(&mut self, now: MonotonicTime) -> bool {
        let (flushed_at, interval) = self.flush;
        let is_busy = self.usage.request_count() >= MIN_GATHERED_REQUESTS
            || self.throttle.is_some_and(|(_, end)| now < end);
        let is_short = self.unsent.len() < MIN_FULL_FLUSH_REQUESTS;
        if self.priority != Priority::Routine || !is_busy || !is_short {
            self.flush = (now, Duration::ZERO);
        } else if now < flushed_at + interval {
            return false;
        } else if !self.unsent.is_empty() && now > flushed_at {
            let max_interval = self.min_latency.unwrap_or_default() / FLUSH_LATENCY_DIVISOR;
            self.flush = (
                now,
                (interval * FLUSH_INTERVAL_GAIN)
                    .max(SEND_INTERVAL)
                    .min(max_interval),
            );
        }
        true
    }

    /// Returns when [`Self::poll_flush`] releases requests that it has held at `polled_at`.
    pub(super) fn get_flush_time(&self, polled_at: MonotonicTime) -> Option<MonotonicTime> {
        Some(self.flush.0 + self.flush.1)
            .filter(|time| *time > polled_at && !self.unsent.is_empty())
    }

    /// Returns whether the leader would probably refuse one more request.
    pub(super) fn is_throttled(&self, now: MonotonicTime) -> bool {
        (self.throttle)
            .is_some_and(|(limit, end)| now < end && self.usage.request_count() as f64 >= limit)
    }

    pub(super) fn build_overload_refusal(&self) -> Refusal {
        RefusalKind::Overloaded.with_message(format!(
            "the rule log is overloaded, and {} requests of this agent are pending; retry later",
            self.usage.request_count()
        ))
    }

    /// Removes the unsent requests. Each takes a credit, which [`Self::remove_request`] returns.
    pub(super) fn take_backlog(&mut self) -> BTreeSet<UnsentKey> {
        self.credit = self.credit.saturating_sub(self.unsent.len());
        std::mem::take(&mut self.unsent)
    }

    /// Adapts the throttle to a reply. A refusal lowers it to what the leader has recently taken in
    /// [`THROUGHPUT_PERIOD`], and each other reply raises it by one.
    pub(super) fn update_throttle(&mut self, now: MonotonicTime, is_overloaded: bool) {
        let count = self.count_recent_replies(now);
        self.recent_replies = (count + f64::from(!is_overloaded), now);
        if is_overloaded && self.priority != Priority::Urgent {
            self.throttle = Some((count.max(MIN_THROTTLED_REQUESTS), now + THROTTLE_DURATION));
        } else if let Some((limit, _)) = &mut self.throttle {
            *limit += 1.0;
        }
    }

    /// Forgets a request that was answered or has timed out.
    pub(super) fn remove_request(&mut self, key: UnsentKey, byte_count: usize) {
        self.credit = self
            .credit
            .saturating_add((!self.unsent.remove(&key)).into());
        self.usage.remove_request(byte_count);
        if self.priority == Priority::Automatic && self.usage.request_count() == 0 {
            self.reset_credit();
        }
    }

    /// Spends credit on a request that can be sent: normally the oldest. If the credit does not
    /// cover the backlog, it is the newest once the oldest is late, because a window of requests
    /// that all time out never grows. Of proposals it is the one at `rotation`, which differs
    /// between servers, so that they send different parts of a common backlog.
    pub(super) fn take_unsent(
        &mut self,
        is_current: bool,
        rotation: u64,
        get_age: impl Fn(RequestId) -> Duration,
    ) -> Option<UnsentKey> {
        let remaining_credit = self.credit.checked_sub(1)?;
        let mut eligible = self.unsent.range(..=(is_current, RequestId(u64::MAX)));
        let oldest = *eligible.next()?;
        let newest = eligible.next_back().copied().unwrap_or(oldest);
        let key = if self.unsent.len() <= self.credit || self.priority == Priority::Upload {
            oldest
        } else if get_age(oldest.1) > REQUEST_TIMEOUT / 2 {
            newest
        } else if self.priority == Priority::Automatic && get_age(oldest.1) < MAX_ROTATION_AGE {
            let offset = rotation % (newest.1.0 - oldest.1.0 + 1);
            *self
                .unsent
                .range((false, RequestId(oldest.1.0 + offset))..)
                .next()?
        } else {
            oldest
        };
        self.credit = remaining_credit;
        self.unsent.take(&key)
    }
}
