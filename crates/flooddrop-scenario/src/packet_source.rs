//! Generates one server's packets as time passes. They go to a classifier, never to a socket.

use flooddrop_core::number::round_to_u64;
use flooddrop_core::{PacketHeader, Verdict};
use flooddrop_traffic::{MixGenerator, Reaction};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Poisson;

use crate::availability::Availability;
use crate::enforced_rules::EnforcementHistory;
use crate::file::Scenario;
use crate::record::{AgentRecord, CounterRecord, compute_hash};

/// The longest interval that is generated at one rate, which bounds the steps of a ramp.
const MAX_STEP_S: f64 = 0.05;
/// Like a full receive queue, a source that is further behind than this discards packets.
const MAX_BACKLOG_S: f64 = 0.25;
const BATCH_LENGTH: usize = 256;
/// The most comparisons of dropped packets with allowlist entries in one batch.
const MAX_ALLOWLIST_COMPARISONS: usize = 16 * BATCH_LENGTH;

pub struct PacketSource<'a> {
    scenario: &'a Scenario,
    availability: Availability,
    node: usize,
    thinning: u32,
    generator: MixGenerator,
    random: SmallRng,
    /// The times at which a flow starts or stops, in descending order.
    flow_edges: Vec<f64>,
    /// The sum of the rates in `generator`, after thinning.
    generated_pps: f64,
    rates_expiry_s: f64,
    headers: [PacketHeader; BATCH_LENGTH],
    /// All packets before this time have been generated.
    position_s: f64,
    /// What the senders react to. `None` if no flow reacts.
    enforcements: Option<EnforcementHistory>,
}

impl<'a> PacketSource<'a> {
    /// `start_s` is the time of the first packet. One packet in `thinning` is generated.
    pub fn new(scenario: &'a Scenario, node: usize, start_s: f64, thinning: u32) -> Self {
        let stream_seed = compute_hash(&(scenario.seed, node, start_s.to_bits()));
        let intervals = scenario
            .flows
            .iter()
            .flat_map(|flow| flow.schedule.list_active_intervals());
        let mut flow_edges: Vec<_> = intervals
            .flat_map(|interval| [interval.start, interval.end])
            .collect();
        flow_edges.sort_by(|left, right| right.total_cmp(left));
        Self {
            scenario,
            availability: scenario.build_scheduled_availability(),
            node,
            thinning,
            generator: MixGenerator::new(&scenario.flows, stream_seed),
            random: SmallRng::seed_from_u64(stream_seed),
            flow_edges,
            generated_pps: 0.0,
            rates_expiry_s: start_s,
            headers: [PacketHeader::default(); BATCH_LENGTH],
            position_s: start_s,
            enforcements: (scenario.flows.iter().any(|flow| flow.reaction.is_some()))
                .then(EnforcementHistory::default),
        }
    }

    /// Takes note of a change to the server's filter, to which later packets react.
    pub fn apply_record(&mut self, record: &AgentRecord) {
        if let Some(enforcements) = &mut self.enforcements {
            enforcements.apply_record(self.position_s, record);
        }
    }

    /// Makes `start_s` the time of the first packet, if the source was created for an earlier one.
    pub fn delay_start(&mut self, start_s: f64) {
        self.position_s = self.position_s.max(start_s);
    }

    /// Generates and classifies at most [`MAX_STEP_S`] of the packets that are due at `time_s`.
    /// Returns whether more are due.
    pub fn generate_packets(
        &mut self,
        time_s: f64,
        counters: &mut CounterRecord,
        mut classify: impl FnMut(&[PacketHeader], &mut [Verdict]),
    ) -> bool {
        while self.position_s < time_s - MAX_BACKLOG_S {
            counters.skipped_packets += self.advance_position(time_s - MAX_BACKLOG_S);
        }
        let mut batch_start_s = self.position_s;
        let mut remaining_count = if self.position_s < time_s {
            self.advance_position(time_s)
        } else {
            0
        };
        let packet_gap_s = (self.position_s - batch_start_s) / remaining_count as f64;
        let mut flow_indexes = [0; BATCH_LENGTH];
        let mut verdicts = [Verdict::Pass; BATCH_LENGTH];
        while remaining_count > 0 {
            let length = usize::try_from(remaining_count)
                .unwrap_or(usize::MAX)
                .min(BATCH_LENGTH);
            remaining_count -= length as u64;
            let batch_end_s = batch_start_s + packet_gap_s * length as f64;
            self.generator.set_interval(batch_start_s..batch_end_s);
            batch_start_s = batch_end_s;
            (self.generator).fill(&mut self.headers[..length], &mut flow_indexes);
            let length = self.retain_sent_packets(batch_end_s, &mut flow_indexes[..length]);
            let verdicts = &mut verdicts[..length];
            classify(&self.headers[..length], verdicts);
            for (&flow_index, &verdict) in flow_indexes.iter().zip(&*verdicts) {
                let counts = &mut counters.flows[flow_index as usize];
                counts.classified += 1;
                counts.dropped += u64::from(verdict == Verdict::Drop);
            }
            counters.allowlisted_dropped_packets += self.count_allowlisted_drops(verdicts);
        }
        self.position_s < time_s
    }

    /// Removes the packets that reacting senders withhold at `time_s`, and returns how many remain.
    fn retain_sent_packets(&mut self, time_s: f64, flow_indexes: &mut [u32]) -> usize {
        let Some(enforcements) = &self.enforcements else {
            return flow_indexes.len();
        };
        let mut length = 0;
        for index in 0..flow_indexes.len() {
            let (header, flow_index) = (self.headers[index], flow_indexes[index]);
            let is_sent = |reaction: &Reaction| {
                let drops_s = enforcements.collect_drop_times(&header);
                let factor = if drops_s.is_empty() {
                    1.0
                } else {
                    reaction.get_rate_factor(&header, time_s, drops_s.as_slice())
                };
                (self.random).random_bool(factor / reaction.get_max_rate_factor())
            };
            if (self.scenario.flows[flow_index as usize].reaction.as_ref()).is_none_or(is_sent) {
                (self.headers[length], flow_indexes[length]) = (header, flow_index);
                length += 1;
            }
        }
        length
    }

    fn count_allowlisted_drops(&self, verdicts: &[Verdict]) -> u64 {
        let Some(header_limit) =
            MAX_ALLOWLIST_COMPARISONS.checked_div(self.scenario.allowlist.len())
        else {
            return 0;
        };
        let dropped = self
            .headers
            .iter()
            .zip(verdicts)
            .filter(|(_, verdict)| **verdict == Verdict::Drop);
        dropped
            .take(header_limit.max(1))
            .filter(|(header, _)| self.scenario.is_allowlisted(header))
            .count() as u64
    }

    /// Moves toward `limit_s` by one interval of constant rates, and returns its packet count.
    /// Thinning a stream at random leaves a Poisson count, so the samples keep their variance.
    fn advance_position(&mut self, limit_s: f64) -> u64 {
        let start_s = self.position_s;
        let limit_s = limit_s.min(start_s + MAX_STEP_S);
        if start_s >= self.rates_expiry_s {
            self.update_rates(start_s, limit_s);
        }
        self.position_s = limit_s.min(self.rates_expiry_s);
        Poisson::new(self.generated_pps * (self.position_s - start_s)).map_or(0, |distribution| {
            round_to_u64(self.random.sample(distribution))
        })
    }

    /// Sets the rates from `start_s` on. They hold until a flow, a fault or the jitter changes; on a
    /// ramp, only until `step_end_s`.
    fn update_rates(&mut self, start_s: f64, step_end_s: f64) {
        let Scenario {
            flows, topology, ..
        } = self.scenario;
        while self
            .flow_edges
            .pop_if(|edge_s| *edge_s <= start_s)
            .is_some()
        {}
        let next_edge_s = self.flow_edges.last().copied().unwrap_or(f64::INFINITY);
        let phase = self.availability.get_phase(start_s);
        self.rates_expiry_s = next_edge_s
            .min(phase.interval.end)
            .min(start_s.floor() + 1.0);
        if flows
            .iter()
            .any(|flow| flow.schedule.is_rate_changing(start_s))
        {
            self.rates_expiry_s = self.rates_expiry_s.min(step_end_s);
        }

        let site = topology.get_site(self.node);
        let site_agents = topology.get_site_agents(site);
        let (server, middle_s) = (
            self.node - site_agents.start,
            start_s.midpoint(self.rates_expiry_s),
        );
        let is_receiving = &phase.is_receiving[site_agents];
        let rates: Vec<_> = flows
            .iter()
            .map(|flow| {
                let reaction = flow.reaction.as_ref();
                reaction.map_or(1.0, Reaction::get_max_rate_factor)
                    * (flow.schedule).get_server_rate(site, server, middle_s, is_receiving)
            })
            .collect();
        self.generator.set_rates(&rates);
        self.generated_pps = rates.iter().sum::<f64>() / f64::from(self.thinning);
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Action, Origin, Rule, RuleId};
    use flooddrop_log::Change;

    use super::*;
    use crate::record::convert_log_change;

    const SCENARIO: &str = r#"
        duration_s = 4
        thinning = 100
        fleet = { sites = 1, servers_per_site = 2 }
        flow = [{ name = "web", kind = "legitimate", pps_per_server = 1e6, fields = { dst_addr = "198.18.0.1", protocol = "tcp" } }]
        fault = [{ at_s = 1, action = "pause", site = 0, servers = 1, duration_s = 1.5 }]
    "#;

    /// Returns the thousands of packets generated and skipped, with a call every `step_s`.
    fn count_thousands(node: usize, step_s: f64) -> [u64; 2] {
        let scenario = Scenario::parse_text(SCENARIO).unwrap();
        let mut source = PacketSource::new(&scenario, node, 0.0, scenario.thinning);
        let mut counters = CounterRecord::new(1);
        for time_s in (0..)
            .map(|index| f64::from(index) * step_s)
            .take_while(|&time_s| time_s < 5.0)
        {
            while source.generate_packets(time_s, &mut counters, |_, _| {}) {}
        }
        [counters.flows[0].classified, counters.skipped_packets].map(|count| (count + 500) / 1000)
    }

    #[test]
    fn a_paused_servers_traffic_moves_to_its_peer() {
        assert_eq!(count_thousands(0, 0.005), [60, 0]);
        assert_eq!(count_thousands(1, 0.005), [20, 0]);
    }

    #[test]
    fn only_the_sources_that_a_rule_drops_react() {
        for (kind, expected) in [("wait", 20), ("retry", 80)] {
            let reaction = format!("reaction = {{ kind = '{kind}', rtt_ms = 1 }}, fields");
            let scenario = Scenario::parse_text(&SCENARIO.replace("fields", &reaction)).unwrap();
            let scenario = Scenario {
                faults: Vec::new(),
                ..scenario
            };
            let mut source = PacketSource::new(&scenario, 0, 0.0, scenario.thinning);
            let matcher = "dst_addr=198.18.0.1 src_addr=0.0.0.0/1".parse().unwrap();
            let rule = Rule::new(RuleId::Global(1), Origin::Automatic, Action::Drop, matcher);
            let change = convert_log_change(&Change::Create((&rule).into()));
            source.apply_record(&AgentRecord::Event {
                revision: None,
                change,
            });
            let mut counters = CounterRecord::new(1);
            for step in 0..=400 {
                while source.generate_packets(f64::from(step) / 100.0, &mut counters, |_, _| {}) {}
            }
            assert_eq!(
                (counters.flows[0].classified + 1000) / 2000 * 2,
                expected,
                "{kind}"
            );
        }
    }

    #[test]
    fn a_stalled_source_counts_the_packets_that_it_skips() {
        assert_eq!(count_thousands(1, 1.0), [5, 15]);
    }
}
