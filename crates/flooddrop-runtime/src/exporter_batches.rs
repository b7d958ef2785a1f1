//! The time that an exporter's samples in a tap stand for.
//!
//! A sample has no timestamp, and an exporter may hold it for a second. The batches that arrive while
//! a tap is open were therefore taken between the last one before it opened and the last one since.

use std::time::{Duration, Instant};

use foldhash::HashMap;

/// The specification lets an exporter hold a sample for 1 s, and its timer may be late.
pub const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(1250);
/// An exporter has no more samples if it is silent for this many times its longest interval.
const MAX_INTERVAL_RATIO: f64 = 1.25;
/// The datagrams of one batch are less than this fraction of the longest interval apart.
const DATAGRAM_GAP_DIVISOR: u32 = 32;
/// The samples of further exporters count for the time in which they arrive.
const MAX_EXPORTER_COUNT: usize = 256;

/// Identifies the datagram stream of one exporter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExporterId(pub(crate) u64);

/// When each exporter last sent samples.
#[derive(Default)]
pub(crate) struct ArrivalTimes(HashMap<ExporterId, Instant>);

impl ArrivalTimes {
    pub(crate) fn record_datagram(&mut self, now: Instant, exporter: ExporterId) {
        if let Some(time) = self.0.get_mut(&exporter) {
            *time = now;
            return;
        }
        self.0.retain(|_, time| now - *time < MAX_BATCH_INTERVAL);
        if self.0.len() < MAX_EXPORTER_COUNT {
            self.0.insert(exporter, now);
        }
    }
}

#[derive(Clone, Copy)]
struct Span {
    /// The arrival of the last datagram that the tap did not get.
    start_time: Instant,
    end_time: Instant,
    /// Between two datagrams. It is zero until the tap gets one.
    longest_interval: Duration,
}

/// The spans of the exporters that were active when a tap opened.
#[derive(Clone, Default)]
pub struct BatchSpans(HashMap<ExporterId, Span>);

impl BatchSpans {
    pub(crate) fn new(now: Instant, arrivals: &ArrivalTimes) -> Self {
        let active = (arrivals.0.iter()).filter(|(_, time)| now - **time < MAX_BATCH_INTERVAL);
        let spans = active.map(|(&exporter, &time)| {
            let span = Span {
                start_time: time,
                end_time: time,
                longest_interval: Duration::ZERO,
            };
            (exporter, span)
        });
        Self(spans.collect())
    }

    /// Records a datagram whose samples were offered to the tap.
    pub(crate) fn record_datagram(&mut self, now: Instant, exporter: ExporterId) {
        if let Some(span) = self.0.get_mut(&exporter) {
            span.longest_interval = span.longest_interval.max(now - span.end_time);
            span.end_time = now;
        }
    }

    /// Returns whether [`Self::compute_duration`] can differ from the tap's time for `exporter`.
    pub fn has_exporter(&self, exporter: ExporterId) -> bool {
        self.0.contains_key(&exporter)
    }

    /// Returns whether the tap awaits an exporter's first batch, or the rest of a batch.
    pub fn has_pending_batch(&self, now: Instant) -> bool {
        self.0.values().any(|span| {
            let timeout = match span.longest_interval {
                Duration::ZERO => MAX_BATCH_INTERVAL,
                interval => interval / DATAGRAM_GAP_DIVISOR,
            };
            now - span.end_time < timeout
        })
    }

    /// Returns the time in which `exporter` took the samples of a tap that closed at `closed_at`.
    pub fn compute_duration(&self, exporter: ExporterId, closed_at: Instant) -> Option<Duration> {
        let span = (self.0.get(&exporter)).filter(|span| !span.longest_interval.is_zero())?;
        let max_silence = span.longest_interval.mul_f64(MAX_INTERVAL_RATIO);
        let idle_duration = (closed_at - span.end_time).saturating_sub(max_silence);
        Some(span.end_time - span.start_time + idle_duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPORTER: ExporterId = ExporterId(1);

    #[test]
    fn span_covers_the_batches_and_a_silence_that_no_batch_explains() {
        let origin = Instant::now();
        let get_time = |ms| origin + Duration::from_millis(ms);
        // The tap is open from 2,000 to 3,000 ms.
        for (previous_ms, arrivals_ms, expected_ms, is_pending) in [
            (1900, &[2600][..], Some(700), false),
            (1500, &[2200, 2201, 2900, 2901], Some(1401), false),
            (1995, &[2995], Some(1000), true),
            (1900, &[2000, 2100], Some(975), false),
            (1950, &[], None, true),
            (1500, &[], None, false),
            (500, &[2500], None, false),
        ] {
            let mut arrivals = ArrivalTimes::default();
            arrivals.record_datagram(get_time(previous_ms), EXPORTER);
            let mut spans = BatchSpans::new(get_time(2000), &arrivals);
            for &ms in arrivals_ms {
                spans.record_datagram(get_time(ms), EXPORTER);
            }
            let closed_at = get_time(3000);
            assert_eq!(
                spans.compute_duration(EXPORTER, closed_at),
                expected_ms.map(Duration::from_millis)
            );
            assert_eq!(spans.has_pending_batch(closed_at), is_pending);
        }
    }

    #[test]
    fn exporters_are_bounded_and_silent_ones_are_replaced() {
        let (now, mut arrivals) = (Instant::now(), ArrivalTimes::default());
        (0..1000).for_each(|index| arrivals.record_datagram(now, ExporterId(index)));
        assert_eq!(arrivals.0.len(), MAX_EXPORTER_COUNT);
        arrivals.record_datagram(now + MAX_BATCH_INTERVAL, ExporterId(1000));
        assert_eq!(arrivals.0.len(), 1);
    }
}
