//! The leader's view of its queues: how long commands take to commit, and then to reach subscribers.
//!
//! The commit alone shows a link's shared FIFO queue. Where Raft has priority or a queue of its own,
//! only the subscribers' acknowledgements show that the stream is congested.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::MonotonicTime;

/// A stream that lags this much is cut off or slow by itself, and must not slow the others.
const MAX_DELIVERY_LATENCY: Duration = Duration::from_secs(2);
/// Log time has this resolution, and a rate needs a round trip above zero.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);
/// Assumed before the first commit, so that a new leader starts at its least rate.
const INITIAL_COMMIT_LATENCY: Duration = Duration::from_millis(200);
/// A queue that drains must not count as much jitter, so one sample's fall counts at most this.
const MAX_JITTER_SAMPLE: Duration = Duration::from_millis(50);
/// The jitter is a moving average of about this many samples.
const JITTER_SAMPLE_COUNT: u32 = 16;

#[derive(Default)]
struct LatencyFilter {
    /// The path's own latency: the least since the last probe.
    minimum: Option<Duration>,
    /// The lesser of two samples counts, so that one slow sync or a stalled thread is no congestion.
    last_samples: [Duration; 2],
    /// The mean fall from one sample to the next. A queue that grows or stands has none.
    jitter: Duration,
    /// The first sample of this log time or a later one replaces `minimum`.
    probe_time_ms: Option<u64>,
}

impl LatencyFilter {
    fn record_sample(&mut self, time_ms: u64, latency: Duration, burst: Burst) {
        // Under overload the leader's own bursts scatter the latencies, and fewer writes do help.
        if !burst.is_budget_used {
            let fall = (self.last_samples[1].saturating_sub(latency)).min(MAX_JITTER_SAMPLE);
            self.jitter = (self.jitter * (JITTER_SAMPLE_COUNT - 1) + fall) / JITTER_SAMPLE_COUNT;
        }
        let probe = self.probe_time_ms.take_if(|probe_ms| time_ms >= *probe_ms);
        (self.minimum, self.last_samples) = match self.minimum {
            Some(minimum) if probe.is_none() => {
                (Some(minimum.min(latency)), [self.last_samples[1], latency])
            }
            _ => (Some(latency), [latency; 2]),
        };
    }

    fn get_last_delay(&self) -> Duration {
        self.last_samples[1].saturating_sub(self.minimum.unwrap_or_default())
    }

    fn get_latency(&self) -> Duration {
        self.last_samples[0].min(self.last_samples[1])
    }
}

/// What one command made the leader send, and the window at that time.
#[derive(Clone, Copy)]
pub(super) struct Burst {
    pub(super) egress_bytes: f64,
    pub(super) window_bytes: f64,
    pub(super) is_budget_used: bool,
}

/// A burst that the median subscriber has acknowledged.
pub(super) struct Delivery {
    pub(super) burst: Burst,
    pub(super) delay: Duration,
    /// A slower link would have delayed the burst more.
    pub(super) min_bytes_per_s: f64,
}

struct RecentCommit {
    time_ms: u64,
    committed_at: MonotonicTime,
    latency: Duration,
    burst: Burst,
}

#[derive(Default)]
pub(super) struct Latencies {
    commit: LatencyFilter,
    /// From the commit to the median subscriber's acknowledgement.
    delivery: LatencyFilter,
    recent_commits: VecDeque<RecentCommit>,
    /// The least burst among the samples of `delivery`. The minimum may include its time on the link.
    min_burst_bytes: Option<f64>,
}

impl Latencies {
    pub(super) fn record_commit(
        &mut self,
        now: MonotonicTime,
        time_ms: u64,
        latency: Duration,
        burst: Burst,
    ) {
        self.commit.record_sample(time_ms, latency, burst);
        self.recent_commits.push_back(RecentCommit {
            time_ms,
            committed_at: now,
            latency,
            burst,
        });
        let is_old = |commit: &mut RecentCommit| now - commit.committed_at > MAX_DELIVERY_LATENCY;
        while self.recent_commits.pop_front_if(is_old).is_some() {}
    }

    /// Samples each stream's last acknowledged log time, and when that acknowledgement arrived.
    pub(super) fn record_deliveries(
        &mut self,
        acknowledgements: impl Iterator<Item = (u64, MonotonicTime)>,
    ) -> Option<Delivery> {
        let commits = &self.recent_commits;
        let measure_latency = |(time_ms, arrived_at): (u64, MonotonicTime)| {
            let index = commits.binary_search_by_key(&time_ms, |commit| commit.time_ms);
            Some((arrived_at - commits[index.ok()?].committed_at, index.ok()?))
        };
        let mut samples: Vec<_> = acknowledgements.filter_map(measure_latency).collect();
        let Some(last_index) = samples.len().checked_sub(1) else {
            (self.delivery, self.min_burst_bytes) = Default::default();
            return None;
        };
        let (_, &mut (latency, index), _) = samples.select_nth_unstable(last_index / 2);
        let commit = &commits[index];
        self.delivery
            .record_sample(commit.time_ms, latency, commit.burst);
        let egress_bytes = commit.burst.egress_bytes;
        let min_bytes = egress_bytes.min(self.min_burst_bytes.unwrap_or(f64::MAX));
        self.min_burst_bytes = Some(min_bytes);
        let delay = (commit.latency + latency).saturating_sub(self.get_path_latency());
        // The majority and the median subscriber wait for only half of the copies.
        let min_bytes_per_s =
            (egress_bytes - min_bytes) / 2.0 / delay.max(MIN_ROUND_TRIP).as_secs_f64();
        Some(Delivery {
            burst: commit.burst,
            delay,
            min_bytes_per_s,
        })
    }

    /// Says that no write of the leader's own is queued ahead of the command with `time_ms`.
    pub(super) const fn start_probe(&mut self, time_ms: u64) {
        self.commit.probe_time_ms = Some(time_ms);
        self.delivery.probe_time_ms = Some(time_ms);
    }

    pub(super) const fn is_probing(&self) -> bool {
        self.commit.probe_time_ms.is_some() || self.delivery.probe_time_ms.is_some()
    }

    /// Returns the time from a command to its acknowledgement. `oldest_command_age` shows a slow
    /// commit before it has happened.
    pub(super) fn get_round_trip(&self, oldest_command_age: Duration) -> Duration {
        let commit_latency =
            (self.commit.minimum).map_or(INITIAL_COMMIT_LATENCY, |_| self.commit.get_latency());
        let delivery_latency = (self.delivery.minimum)
            .map_or(self.get_min_commit_latency(), |_| {
                self.delivery.get_latency()
            });
        (commit_latency.max(oldest_command_age) + delivery_latency).max(MIN_ROUND_TRIP)
    }

    pub(super) fn get_min_commit_latency(&self) -> Duration {
        self.commit.minimum.unwrap_or(INITIAL_COMMIT_LATENCY)
    }

    /// Returns the round trip without queues. Without acknowledgements, delivery is taken to last as
    /// long as a commit.
    pub(super) fn get_path_latency(&self) -> Duration {
        let commit_latency = self.get_min_commit_latency();
        commit_latency + self.delivery.minimum.unwrap_or(commit_latency)
    }

    pub(super) fn get_jitter(&self) -> Duration {
        self.commit.jitter + self.delivery.jitter
    }

    /// Returns the delay of the last samples alone, which their own commands' bursts may have caused.
    pub(super) fn get_last_delay(&self) -> Duration {
        self.commit.get_last_delay() + self.delivery.get_last_delay()
    }

    pub(super) fn get_queueing_delay(&self) -> Duration {
        (self.get_round_trip(Duration::ZERO)).saturating_sub(self.get_path_latency())
    }
}
