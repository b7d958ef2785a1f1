//! Raises an alert for a flood that the allowlist exempts.
//!
//! Allowlisted packets are never sampled, so this works on counters: the site's allowlisted rate
//! shows the flood, and this server's counters for each entry show which entry exempts it.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use flooddrop_core::number::format_count;
use flooddrop_core::{EffectivePolicy, Policy, Rule, SiteId};
use flooddrop_filter::{Counter, DataPlane};
use flooddrop_log::{LogState, RuleTable};
use flooddrop_node::SiteStatus;

use crate::alerts::AlertCode;
use crate::context::AgentContext;

/// The weight of one second in the baseline, for a time constant of 30 minutes.
const BASELINE_SMOOTHING_FACTOR: f64 = 1.0 / 1800.0;
/// The time between a scan's two readings of the counters.
const SCAN_DURATION: Duration = Duration::from_millis(800);
const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(5);

/// After a restart, the site's rate is complete from this measurement on.
const WARM_UP_COUNT: u8 = 4;

/// The site's usual allowlisted rate.
#[derive(Default)]
struct Baseline {
    pps: f64,
    /// The number of further measurements that replace `pps`.
    warm_up_count: u8,
}

impl Baseline {
    fn add_rate(&mut self, site_pps: f64) -> f64 {
        if self.warm_up_count > 0 {
            self.warm_up_count -= 1;
            self.pps = site_pps;
        }
        self.pps += BASELINE_SMOOTHING_FACTOR * (site_pps - self.pps);
        self.pps
    }
}

#[derive(Default)]
pub(super) struct AllowlistMonitor {
    baseline: Baseline,
    scan: Option<JoinHandle<Option<Rule>>>,
    scan_started_at: Option<Instant>,
    busiest_entry: Option<Rule>,
}

impl AllowlistMonitor {
    /// `has_restarted` is whether the agent starts with stored rules, and so with allowlisted traffic.
    pub(super) fn new(has_restarted: bool) -> Self {
        let mut monitor = Self::default();
        monitor.baseline.warm_up_count = if has_restarted { WARM_UP_COUNT } else { 1 };
        monitor
    }

    /// Call it once a second. `own_rate` is this server's allowlisted traffic per second.
    pub(super) fn check_rates(
        &mut self,
        context: &AgentContext,
        state: &LogState,
        site: &SiteStatus,
        own_rate: Counter,
    ) {
        let site_pps = site.totals.rates.allowed_pps as f64;
        let baseline_pps = self.baseline.add_rate(site_pps);
        let (policy, site_id) = (state.policy(), context.config.node.identity.site);

        if let Some(scan) = self.scan.take_if(|scan| scan.is_finished()) {
            self.busiest_entry = scan.join().unwrap_or_default();
        }
        if let Some(entry) = &self.busiest_entry
            && site_pps - baseline_pps
                >= compute_threshold_pps(resolve_entry(policy, site_id, entry), own_rate)
        {
            let message = format!(
                "within the last minute, {} pps at this site passed unchecked because of the allowlist, against a usual {} pps; the busiest entry is {} ({})",
                format_count(site_pps),
                format_count(baseline_pps),
                entry.id,
                entry.matcher
            );
            context
                .alerts
                .raise_temporary_alert(AlertCode::AllowlistedFlood, message);
        }

        // The site's rate is a second older than this server's, which therefore starts the scan.
        let extrapolated_pps = own_rate.packets as f64 * site.member_count.max(1) as f64;
        let lowest_threshold = compute_threshold_pps(resolve_lowest(policy, site_id), own_rate);
        let is_scan_due = self
            .scan_started_at
            .is_none_or(|time| time.elapsed() >= MIN_SCAN_INTERVAL);
        if is_scan_due && self.scan.is_none() {
            self.busiest_entry = None;
            if extrapolated_pps - baseline_pps >= lowest_threshold {
                self.start_scan(Arc::clone(&context.data_plane), state.rules().clone());
            }
        }
    }

    /// The allowlist may have 200,000 entries, so another thread reads their counters.
    fn start_scan(&mut self, data_plane: Arc<dyn DataPlane>, rules: RuleTable) {
        let builder = thread::Builder::new().name("allowlist-scan".to_owned());
        self.scan_started_at = Some(Instant::now());
        self.scan = builder
            .spawn(move || find_busiest_entry(&*data_plane, &rules))
            .ok();
    }
}

fn find_busiest_entry(data_plane: &dyn DataPlane, rules: &RuleTable) -> Option<Rule> {
    let read_packet_count = |id| data_plane.get_rule_counter(id).unwrap_or_default().packets;
    let readings: Vec<_> = rules
        .iter()
        .filter(|rule| rule.is_allowlist_entry())
        .map(|rule| (rule, read_packet_count(rule.decode_id())))
        .collect();
    thread::sleep(SCAN_DURATION);
    let (rule, packet_count) = readings
        .into_iter()
        .map(|(rule, earlier)| {
            let packet_count = read_packet_count(rule.decode_id()).saturating_sub(earlier);
            (rule, packet_count)
        })
        .max_by_key(|(_, packet_count)| *packet_count)?;
    (packet_count > 0).then(|| rule.decode())
}

/// Returns the packet rate at which traffic like `rate` reaches either threshold of `policy`.
fn compute_threshold_pps(policy: EffectivePolicy, rate: Counter) -> f64 {
    let bits_per_packet = 8 * rate.bytes.checked_div(rate.packets).unwrap_or(0);
    let pps_at_bit_threshold = policy
        .threshold_bps
        .and_then(|bps| bps.checked_div(bits_per_packet));
    policy
        .threshold_pps
        .min(pps_at_bit_threshold.unwrap_or(u64::MAX)) as f64
}

fn resolve_entry(policy: &Policy, site: SiteId, entry: &Rule) -> EffectivePolicy {
    match &entry.matcher.dst_addr {
        Some(destination) => policy.resolve_destination(site, destination),
        None => policy.resolve_site(site),
    }
}

/// Returns the lowest thresholds of any destination at `site`.
fn resolve_lowest(policy: &Policy, site: SiteId) -> EffectivePolicy {
    let (lowest, overrides) = (policy.resolve_site(site), &policy.prefix_overrides);
    let packet_thresholds = overrides.iter().filter_map(|entry| entry.threshold_pps);
    let bit_thresholds = overrides.iter().filter_map(|entry| entry.threshold_bps);
    EffectivePolicy {
        threshold_pps: packet_thresholds.fold(lowest.threshold_pps, u64::min),
        threshold_bps: bit_thresholds.chain(lowest.threshold_bps).min(),
        ..lowest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn baseline_after_a_restart_starts_from_a_complete_measurement() {
        let mut baseline = AllowlistMonitor::new(true).baseline;
        let rates = [0.0, 4e5, 2e6, 2e6, 9e6].map(|site_pps| baseline.add_rate(site_pps));
        assert!((2e6..2.01e6).contains(&rates[4]), "{rates:?}");
    }
}
