//! Servers with a finite receive capacity. A server that is offered more loses the same share of
//! every flow: of its samples, and of the site's datagrams. Connections are not affected.

use std::time::Duration;

use flooddrop_core::number::round_to_u64;
use flooddrop_node::{LossMeter, LossReading};

use super::Simulation;
use crate::HostIndex;
use crate::traffic::LEGITIMATE_PPS_PER_SERVER;

/// A packet that the filter drops costs this many times less than one that passes.
const DROP_COST_DIVISOR: u64 = 2000;

/// One agent's receive queue.
#[derive(Default)]
pub(super) struct ReceiveQueue {
    pub(super) meter: LossMeter,
    received_packets: u64,
    lost_packets: u64,
}

impl Simulation {
    /// Offers `host` an `interval` of its site's traffic, which `server_count` servers share. Returns
    /// the share that it receives.
    pub(super) fn offer_traffic(
        &mut self,
        host: HostIndex,
        server_count: u64,
        interval: Duration,
    ) -> f64 {
        let Some(capacity_pps) = self.config.capacity_pps else {
            return 1.0;
        };
        let legitimate_pps = LEGITIMATE_PPS_PER_SERVER * u64::from(self.config.servers_per_site);
        let (mut site_pps, mut site_cost) = (legitimate_pps, legitimate_pps);
        for (index, flood) in self.iter_site_floods(self.config.get_site(host)) {
            let divisor = if self.drops_flood(host, index) {
                DROP_COST_DIVISOR
            } else {
                1
            };
            site_pps += flood.pps_per_site;
            site_cost += flood.pps_per_site / divisor;
        }
        let received_ratio = ((capacity_pps * server_count) as f64 / site_cost as f64).min(1.0);
        self.network
            .receive_losses
            .insert(host, 1.0 - received_ratio);
        let offered_count = site_pps as f64 / server_count as f64 * interval.as_secs_f64();
        let time = self.get_host(host).read_monotonic_clock(self.now());
        if let Some(agent) = self.find_agent_mut(host) {
            let queue = &mut agent.receive_queue;
            queue.received_packets += round_to_u64(offered_count * received_ratio);
            queue.lost_packets += round_to_u64(offered_count * (1.0 - received_ratio));
            let reading = LossReading {
                time,
                received_packets: queue.received_packets,
                lost_packets: queue.lost_packets,
                shed_packets: 0,
            };
            queue.meter.add_reading(reading, Duration::ZERO);
            agent.node.set_receive_loss(time, queue.meter.get_loss());
            agent.onset_monitor.set_receive_loss(queue.meter.get_loss());
        }
        received_ratio
    }
}
