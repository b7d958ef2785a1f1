//! Passes on what the data plane loses before its filter: to the node, the samples, the links and
//! the operator.

use std::time::Duration;

use flooddrop_core::MonotonicTime;
use flooddrop_core::number::format_count;
use flooddrop_net::PathState;
use flooddrop_node::{LossMeter, LossReading, MIN_LASTING_LOSS, Node, ReceiveLoss};

use crate::alerts::AlertCode;
use crate::context::AgentContext;

/// At this loss, TCP delays one segment in 125 by over a second.
const MAX_TCP_LOSS: f64 = 0.2;
/// Most floods get their rule sooner, and their site should not lose its links while it publishes that.
const LINK_CHANGE_DELAY: Duration = Duration::from_millis(300);
/// Peers must prefer QUIC before a saturated relay closes their links.
const PEER_DELAY: Duration = Duration::from_millis(150);
/// The pauses of a pulsed flood change no transport.
const PATH_HOLD_DURATION: Duration = Duration::from_secs(10);

/// Follows a condition that must last for a delay, and then holds for [`PATH_HOLD_DURATION`].
#[derive(Default)]
struct LastingCondition {
    start_time: Option<MonotonicTime>,
    hold_end_time: MonotonicTime,
}

impl LastingCondition {
    /// Records whether the condition `is_met` at `now`, and returns whether it holds.
    fn update_state(&mut self, now: MonotonicTime, is_met: bool, delay: Duration) -> bool {
        self.start_time = is_met.then(|| self.start_time.unwrap_or(now));
        if self.start_time.is_some_and(|time| now - time >= delay) {
            self.hold_end_time = now + PATH_HOLD_DURATION;
        }
        now < self.hold_end_time
    }
}

#[derive(Default)]
pub(super) struct LossTracker {
    meter: LossMeter,
    lost_packets: Option<u64>,
    own_loss: LastingCondition,
    site_loss: LastingCondition,
}

impl LossTracker {
    /// Reads the data plane's counters if that is due, and returns the current loss.
    pub(super) fn update_loss(
        &mut self,
        context: &AgentContext,
        node: &mut Node,
        now: MonotonicTime,
    ) -> ReceiveLoss {
        if self.meter.is_reading_due(now) {
            self.read_counters(context, now);
            let loss = self.meter.get_loss();
            node.set_receive_loss(now, loss);
            context.data_plane.set_loss_factor(loss.get_factor());
            context.onset_monitor.set_receive_loss(loss);
            (context.network).set_path_state(self.choose_path_state(now, node.get_site_lost_pps()));
        }
        self.meter.get_loss()
    }

    fn choose_path_state(&mut self, now: MonotonicTime, site_lost_pps: u64) -> PathState {
        let has_heavy_loss = self.meter.get_loss().get_ratio() >= MAX_TCP_LOSS;
        match (
            (self.own_loss).update_state(now, has_heavy_loss, LINK_CHANGE_DELAY),
            (self.site_loss).update_state(now, site_lost_pps > 0, PEER_DELAY),
        ) {
            (true, true) => PathState::Announced,
            (true, false) => PathState::Saturated,
            (false, true) => PathState::PeerSaturated,
            (false, false) => PathState::Clear,
        }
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
            shed_packets: context.data_plane.get_shed_packet_count(),
        };
        self.meter.add_reading(reading, counter.update_interval);
        let previous = self.lost_packets.replace(counter.packets);
        let new_count = previous.map_or(0, |previous| counter.packets.saturating_sub(previous));
        (context.counters.receive_lost_packets).add_count(new_count.try_into().unwrap_or(0));
        let loss = self.meter.get_loss();
        if loss.is_saturated && loss.shed_pps > 0 {
            let message = format!(
                "this server shed {}pps of packets without a connection, because a receive queue was overloaded",
                format_count(loss.shed_pps as f64),
            );
            (context.alerts).raise_temporary_alert(AlertCode::LoadShedding, message);
        }
        if loss.is_saturated && loss.get_ratio() >= MIN_LASTING_LOSS {
            let message = format!(
                "this server lost {:.0}% of its packets ({}pps) before the filter, because a receive queue was full",
                100.0 * loss.get_ratio(),
                format_count(loss.lost_pps as f64),
            );
            (context.alerts).raise_temporary_alert(AlertCode::ReceiveLoss, message);
        }
    }
}
