//! Decides which samples stand for the packets that were lost before the filter.
//!
//! Devices count their loss, but few do so per receive queue. A queue overflows when its processor
//! is fully busy, so a device's loss is attributed to its busiest queues. If a slower queue overflows
//! too, its loss goes to those that carry the same flood, and the total stays right.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::number::round_to_u64;

use crate::layout::ReceiveQueue;

/// A sample's count falls by a factor of e in this time, which is about the window of the loss.
const DECAY_DURATION: Duration = Duration::from_millis(100);
/// A queue is full if it is within this many standard deviations of its device's busiest.
const MAX_DEVIATION: f64 = 2.0;
/// A queue whose count has decayed to this is forgotten.
const MIN_SAMPLE_COUNT: f64 = 0.01;

/// The recent loss of one device, in a unit that all devices share.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DeviceLoss {
    /// The device's index, and that of its configured interface. Generic XDP on a bond sees the latter.
    pub(crate) interface_indexes: [u32; 2],
    pub(crate) loss: f64,
}

#[derive(Debug, Default)]
pub(crate) struct LossAttribution {
    /// The lost packets per received one, over all devices.
    pub(crate) lost_per_received: f64,
    sample_counts: BTreeMap<ReceiveQueue, f64>,
    time_ns: u64,
    /// The lost packets per received one, for each full queue.
    queue_losses: BTreeMap<ReceiveQueue, f64>,
}

impl LossAttribution {
    /// Counts one sample for each of `queues`, and attributes the loss of `devices` again.
    pub(crate) fn add_samples(
        &mut self,
        now_ns: u64,
        queues: impl Iterator<Item = ReceiveQueue>,
        devices: &[DeviceLoss],
    ) {
        let elapsed = Duration::from_nanos(now_ns.saturating_sub(self.time_ns));
        let decay = (-elapsed.div_duration_f64(DECAY_DURATION)).exp();
        self.time_ns = now_ns;
        self.sample_counts.retain(|_, count| {
            *count *= decay;
            *count > MIN_SAMPLE_COUNT
        });
        for queue in queues {
            *self.sample_counts.entry(queue).or_default() += 1.0;
        }
        self.queue_losses.clear();
        if self.lost_per_received > 0.0 {
            self.attribute_loss(devices);
        }
    }

    fn attribute_loss(&mut self, devices: &[DeviceLoss]) {
        let lost_count = self.lost_per_received * self.sample_counts.values().sum::<f64>();
        let total_loss: f64 = devices.iter().map(|device| device.loss).sum();
        for device in devices.iter().filter(|device| device.loss > 0.0) {
            let queues = (self.sample_counts.iter()).filter(|(queue, _)| {
                (device.interface_indexes.iter()).any(|index| queue.belongs_to(*index))
            });
            let max_count = queues.clone().map(|(_, count)| *count).fold(0.0, f64::max);
            let full_queues = queues.filter(|(_, count)| {
                max_count - **count <= MAX_DEVIATION * (max_count + **count).sqrt()
            });
            let full_count: f64 = full_queues.clone().map(|(_, count)| count).sum();
            for (queue, _) in full_queues {
                *self.queue_losses.entry(*queue).or_default() +=
                    device.loss / total_loss * lost_count / full_count;
            }
        }
    }

    /// Returns the offered packets that a sample of `queue` stands for, given the received `weight`.
    pub(crate) fn scale_weight(&self, queue: ReceiveQueue, weight: u32) -> u32 {
        self.queue_losses.get(&queue).map_or(weight, |loss| {
            (round_to_u64(f64::from(weight) * (1.0 + loss)).try_into()).unwrap_or(u32::MAX)
        })
    }
}

impl ReceiveQueue {
    fn belongs_to(self, interface_index: u32) -> bool {
        u32::from(self.interface_index) == interface_index & u32::from(u16::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the weight of a sample of 1,000 packets at each of `queues`, which are an interface,
    /// a queue and its samples per 10 ms, while only interface 1 loses `lost_count` as many.
    fn compute_weights<const N: usize>(queues: [(u16, u8, u32); N], lost_count: u32) -> [u32; N] {
        let queues = queues.map(|(interface_index, queue_index, count)| {
            let queue = ReceiveQueue {
                interface_index,
                queue_index,
            };
            (queue, count)
        });
        let received_count: u32 = queues.iter().map(|(_, count)| count).sum();
        let mut attribution = LossAttribution {
            lost_per_received: f64::from(lost_count) / f64::from(received_count),
            ..LossAttribution::default()
        };
        let devices = [(1, 7.0), (2, 0.0)].map(|(index, loss)| DeviceLoss {
            interface_indexes: [index, 9],
            loss,
        });
        for step in 0..100 {
            let samples =
                (queues.iter()).flat_map(|&(queue, count)| (0..count).map(move |_| queue));
            attribution.add_samples(step * 10_000_000, samples, &devices);
        }
        queues.map(|(queue, _)| attribution.scale_weight(queue, 1000))
    }

    #[test]
    fn loss_of_another_interface_leaves_the_weight() {
        assert_eq!(compute_weights([(1, 0, 2), (2, 0, 20)], 8), [5000, 1000]);
    }

    #[test]
    fn loss_of_another_queue_leaves_the_weight() {
        let weights = compute_weights([(1, 0, 10), (1, 1, 1), (1, 2, 5)], 40);
        assert_eq!(weights, [5000, 1000, 1000]);
    }

    #[test]
    fn equally_busy_queues_share_the_loss() {
        assert_eq!(compute_weights([(1, 0, 10), (1, 1, 9)], 76), [5000; 2]);
    }

    #[test]
    fn generic_xdp_on_a_bond_has_the_loss_of_its_members() {
        assert_eq!(compute_weights([(9, 0, 10)], 40), [5000]);
    }
}
