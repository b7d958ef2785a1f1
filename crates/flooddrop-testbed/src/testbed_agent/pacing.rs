//! How often a packet thread wakes. A packet reaches the filter late by up to that, and never early.

use flooddrop_scenario::Scenario;

const MIN_PACKET_INTERVAL_MS: u16 = 1;
const MAX_PACKET_INTERVAL_MS: u16 = 25;
/// In a fleet of this size, threads take the longest interval while no flow begins at their site.
const MIN_PACED_AGENTS: usize = 100;
/// The time after a flow's start in which its detection is timed at the short interval.
const ONSET_DURATION_S: f64 = 1.0;

/// With many agents per core the caches are cold and a wake-up costs 60 us, so the interval grows to
/// keep each core of this machine near 1,250 wake-ups a second.
pub(crate) fn choose_packet_interval_ms(agent_count: usize) -> u16 {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    u16::try_from(agent_count / core_count * 4 / 5)
        .unwrap_or(u16::MAX)
        .clamp(MIN_PACKET_INTERVAL_MS, MAX_PACKET_INTERVAL_MS)
}

pub(super) struct WakeUpSchedule {
    onset_interval_s: f64,
    steady_interval_s: f64,
    /// When any flow begins at this site, in descending order.
    onset_times: Vec<f64>,
}

impl WakeUpSchedule {
    pub(super) fn new(scenario: &Scenario, node: usize, packet_interval_ms: u16) -> Self {
        let site = scenario.topology.get_site(node);
        let mut onset_times: Vec<_> = (scenario.flows.iter())
            .filter(|flow| flow.schedule.get_full_site_rate(site) > 0.0)
            .flat_map(|flow| flow.schedule.list_active_intervals())
            .map(|interval| interval.start)
            .collect();
        onset_times.sort_by(|left, right| right.total_cmp(left));
        let steady_interval_ms = match scenario.topology.agents().len() {
            ..MIN_PACED_AGENTS => packet_interval_ms,
            _ => MAX_PACKET_INTERVAL_MS,
        };
        Self {
            onset_interval_s: f64::from(packet_interval_ms) / 1e3,
            steady_interval_s: f64::from(steady_interval_ms) / 1e3,
            onset_times,
        }
    }

    /// Returns the time from a wake-up at `time_s` to the next one.
    pub(super) fn compute_interval_s(&mut self, time_s: f64) -> f64 {
        let has_passed = |onset_s: &mut f64| *onset_s + ONSET_DURATION_S <= time_s;
        while self.onset_times.pop_if(has_passed).is_some() {}
        let next_onset_s = self.onset_times.last().copied().unwrap_or(f64::INFINITY);
        (next_onset_s - time_s)
            .min(self.steady_interval_s)
            .max(self.onset_interval_s)
    }
}
