//! The dense samples of one simulated server.
//!
//! Generating all of them would make a run ten times as slow, so only those that the node reads are
//! generated. They are drawn independently of the normal samples, which a seed thus keeps.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use flooddrop_core::PacketHeader;
use flooddrop_core::onset::{DENSE_SAMPLE_CAPACITY, DenseSample, compute_dense_weight};
use flooddrop_filter::Filter;
use flooddrop_scenario::record::CounterRecord;
use flooddrop_scenario::{PacketSource, Scenario};
use flooddrop_simulator::DenseSource;

/// Twice what the ring holds of 1 Mpps. A slower server's ring would reach further back.
const MAX_GENERATED_DURATION: Duration = Duration::from_millis(50);

/// The time of the last batch of packets, in the scenario's milliseconds.
pub(super) type BatchClock = Arc<AtomicU32>;

/// Returns the source for `node`, whose packets arrive every `interval` and pass `filter`.
pub(super) fn create_dense_source(
    scenario: Arc<Scenario>,
    node: usize,
    filter: Filter,
    (clock, interval): (BatchClock, Duration),
) -> DenseSource {
    let mut ring = VecDeque::<(PacketHeader, Duration)>::new();
    let mut position = Duration::ZERO;
    Box::new(move || {
        let Some(weight) = compute_dense_weight(scenario.sample_rate, 1) else {
            return Vec::new();
        };
        let now = Duration::from_millis(clock.load(Relaxed).into());
        if position + MAX_GENERATED_DURATION < now {
            position = now.saturating_sub(MAX_GENERATED_DURATION);
            ring.clear();
        }
        let mut source = None;
        while position < now {
            let source = source.get_or_insert_with(|| {
                PacketSource::new(&scenario, node, position.as_secs_f64(), weight)
            });
            position += interval;
            let mut counters = CounterRecord::new(scenario.flows.len());
            while source.generate_packets(position.as_secs_f64(), &mut counters, |headers, _| {
                let unmatched = headers
                    .iter()
                    .filter(|header| filter.find_rule(header).is_none());
                ring.extend(unmatched.map(|header| (*header, position)));
            }) {}
            ring.drain(..ring.len().saturating_sub(DENSE_SAMPLE_CAPACITY));
        }
        let samples = ring.iter().map(|&(header, time)| DenseSample {
            header,
            weight,
            age: now.saturating_sub(time),
        });
        samples.collect()
    })
}
