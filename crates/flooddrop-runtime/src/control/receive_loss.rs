//! Passes on what the data plane loses before its filter: to the node, the samples and the operator.

use flooddrop_core::number::format_count;
use flooddrop_core::{MonotonicTime, Sample};
use flooddrop_node::{LossMeter, LossReading, Node};

use crate::alerts::AlertCode;
use crate::context::AgentContext;

#[derive(Default)]
pub(super) struct LossTracker {
    meter: LossMeter,
    lost_packets: Option<u64>,
}

impl LossTracker {
    /// Reads the data plane's counters if that is due, and scales the weights of its `samples`.
    pub(super) fn apply_loss(
        &mut self,
        context: &AgentContext,
        node: &mut Node,
        now: MonotonicTime,
        samples: &mut [Sample],
    ) {
        if self.meter.is_reading_due(now) {
            self.read_counters(context, now);
            node.set_receive_loss(now, self.meter.get_loss());
        }
        self.meter.get_loss().scale_weights(samples);
    }

    fn read_counters(&mut self, context: &AgentContext, time: MonotonicTime) {
        let (counter, totals) = (
            context.data_plane.get_loss_counter(),
            context.data_plane.get_totals(),
        );
        let reading = LossReading {
            time,
            received_packets: totals.passed.packets + totals.dropped.packets,
            lost_packets: counter.packets,
        };
        self.meter.add_reading(reading, counter.update_interval);
        let previous = self.lost_packets.replace(counter.packets);
        let new_count = previous.map_or(0, |previous| counter.packets.saturating_sub(previous));
        (context.counters.receive_lost_packets).add_count(new_count.try_into().unwrap_or(0));
        let loss = self.meter.get_loss();
        if loss.is_saturated {
            let message = format!(
                "this server lost {:.0}% of its packets ({}pps) before the filter, because a receive queue was full",
                100.0 * loss.get_ratio(),
                format_count(loss.lost_pps as f64),
            );
            (context.alerts).raise_temporary_alert(AlertCode::ReceiveLoss, message);
        }
    }
}
