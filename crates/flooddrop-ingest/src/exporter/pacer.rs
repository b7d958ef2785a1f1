//! Releases one exporter's samples at the rate at which they were taken.
//!
//! A flow sample has no timestamp, and an exporter may hold it for a second. A batch that follows a
//! pause was therefore taken during that pause, and is released evenly over an equally long time.
//! The samples of an exporter that sends continuously are not delayed.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::MonotonicTime;

use super::datagram::FlowSample;

/// The specification lets an exporter hold a sample for 1 s.
const MAX_BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A batch consists of the datagrams that arrive in the first 1/16 of its interval.
const ARRIVAL_FRACTION: u32 = 16;

struct Batch {
    /// The earliest time at which the first datagram can have arrived.
    start_time: MonotonicTime,
    interval: Duration,
    released_count: usize,
    samples: VecDeque<FlowSample>,
}

#[derive(Default)]
pub(super) struct SamplePacer {
    batches: Vec<Batch>,
    /// When the first datagram of the latest batch was read.
    batch_read_time: Option<MonotonicTime>,
    last_read_time: Option<MonotonicTime>,
    /// After a pause of the collector, the time of reading says nothing about the next batch's
    /// interval. This is the interval from before that pause.
    min_next_interval: Duration,
}

impl SamplePacer {
    /// Queues a sample that arrived between `poll_time` and `now`.
    pub(super) fn add_sample(
        &mut self,
        poll_time: MonotonicTime,
        now: MonotonicTime,
        sample: FlowSample,
    ) {
        let [batch_age, pause] = [self.batch_read_time, self.last_read_time.replace(now)]
            .map(|time| time.map_or(MAX_BATCH_INTERVAL, |time| now - time));
        match self.batches.last_mut() {
            Some(batch) if batch_age <= batch.interval / ARRIVAL_FRACTION => {
                batch.samples.push_back(sample);
            }
            _ => {
                self.batch_read_time = Some(now);
                let before_pause = self
                    .batches
                    .last()
                    .filter(|_| now - poll_time > MAX_BATCH_INTERVAL);
                let min_interval = std::mem::replace(
                    &mut self.min_next_interval,
                    before_pause.map_or(Duration::ZERO, |batch| batch.interval),
                );
                self.batches.push(Batch {
                    start_time: poll_time,
                    // Without a long pause, the latest batch was the start of a steady stream.
                    interval: batch_age
                        .min(2 * pause)
                        .clamp(min_interval, MAX_BATCH_INTERVAL),
                    released_count: 0,
                    samples: [sample].into(),
                });
            }
        }
    }

    /// Moves the samples that are due at `now` to `output`.
    pub(super) fn release_samples(&mut self, now: MonotonicTime, output: &mut Vec<FlowSample>) {
        for batch in &mut self.batches {
            let total_count = batch.released_count + batch.samples.len();
            let due_count = ((now - batch.start_time).as_nanos() * total_count as u128)
                .checked_div(batch.interval.as_nanos())
                .and_then(|count| usize::try_from(count).ok())
                .map_or(total_count, |count| {
                    count.clamp(batch.released_count, total_count)
                });
            output.extend(batch.samples.drain(..due_count - batch.released_count));
            batch.released_count = due_count;
        }
        // The latest batch stays, because more of its datagrams may follow.
        let latest = self.batches.pop();
        self.batches.retain(|batch| !batch.samples.is_empty());
        self.batches.extend(latest);
    }
}
