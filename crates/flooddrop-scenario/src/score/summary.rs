//! Combines the sites' scores into the report.

use flooddrop_core::number::round_to_u64;

use super::Scorer;
use super::automatic_rules::add_automatic_rules;
use super::collateral::CollateralKind;
use super::cost::compute_cost;
use super::population::ReplayedHeaders;
use super::promise::{
    check_combined_floods, check_fleet_mitigation, check_run_validity, check_site_mitigation,
};
use super::site::{ServerScore, SiteScore};
use super::time_to_drop::ByEffect;
use super::traffic::{BINS_PER_S, PacketTotals};
use crate::check::latency::LatencyHistogram;
use crate::interval::IntervalSet;
use crate::report::{
    Collateral, FloodOutcome, FloodReport, Report, SiteReport, TrafficBin, Violation,
};

/// One defect can break a promise on every server, so the report keeps this many per promise.
const MAX_VIOLATIONS_PER_PROMISE: usize = 10;
const SATURATED_CPU_PERCENT: f64 = 95.0;
const MAX_TRAFFIC_POINTS: usize = 1_000;
const MAX_LISTED_LAPSES: usize = 100;

fn iter_servers(sites: &[SiteScore]) -> impl Iterator<Item = &ServerScore> {
    sites.iter().flat_map(|site| &site.servers)
}

fn sum_run_totals(sites: &[SiteScore], flow_index: usize) -> PacketTotals {
    sites.iter().map(|site| site.run_totals[flow_index]).sum()
}

fn compute_leaked_fraction(totals: PacketTotals) -> Option<f64> {
    let [leaked_count, offered_count] =
        [totals.offered - totals.dropped, totals.offered].map(round_to_u64);
    (offered_count > 0).then(|| leaked_count as f64 / offered_count as f64)
}

impl Scorer<'_> {
    pub(super) fn build_report(&self, sample: &ReplayedHeaders, sites: &[SiteScore]) -> Report {
        let (facts, scenario) = (self.facts, self.facts.scenario);
        let sum_servers =
            |get_count: fn(&ServerScore) -> u64| iter_servers(sites).map(get_count).sum::<u64>();
        let skipped_packets = sum_servers(|server| server.skipped_packets);
        let due_packets = skipped_packets + sum_servers(|server| server.classified_packets);
        let usage: Vec<_> = iter_servers(sites)
            .map(|server| server.usage.as_slice())
            .collect();
        let rule_counts = self
            .log
            .entries
            .iter()
            .filter_map(|entry| Some(entry.state?.count_limited_rules()));
        let flood_totals =
            (self.attacks.iter()).map(|attack| sum_run_totals(sites, attack.flow_index));
        let mut report = Report {
            leaked_fraction: compute_leaked_fraction(flood_totals.sum()),
            name: scenario.name.clone(),
            seed: scenario.seed,
            thinning: scenario.thinning,
            site_count: scenario.topology.site_count,
            servers_per_site: scenario.topology.servers_per_site,
            duration_s: scenario.duration_s,
            allowlisted_dropped_packets: sum_servers(|server| server.allowlisted_dropped_packets)
                * u64::from(scenario.thinning),
            cost: compute_cost(
                scenario,
                &usage,
                self.log
                    .entries
                    .iter()
                    .filter(|entry| (0.0..scenario.duration_s).contains(&entry.commit_s))
                    .count(),
            ),
            max_live_rule_count: rule_counts.max().unwrap_or(0),
            churn: facts.summarize_churn(),
            generated_fraction: 1.0 - skipped_packets as f64 / due_packets.max(1) as f64,
            violations: check_run_validity(facts),
            faults: facts.summarize_faults(),
            traffic: summarize_traffic(sites),
            resources: facts.summarize_resources(),
            intervals: self.summarize_intervals(sites),
            hosts: (facts.hosts.iter())
                .map(|host| host.build_report(scenario.topology, scenario.duration_s))
                .collect(),
            ..Report::default()
        };
        report.violations.extend(facts.history.check_log(&self.log));
        for attack_index in 0..self.attacks.len() {
            self.add_flood(&mut report, sites, attack_index);
        }
        report
            .violations
            .extend(iter_servers(sites).flat_map(|server| server.violations.clone()));
        report
            .violations
            .extend(check_combined_floods(facts, &self.attacks, sites));
        report.violations = limit_violations(report.violations);
        add_collateral(&mut report, sites);
        add_propagation(&mut report, sites);
        add_automatic_rules(&mut report, scenario, sample, sites);
        report
            .exceeded_limits
            .extend(self.find_established_drop(sample, sites));
        add_lapses(&mut report, sites);
        self.add_warnings(&mut report, sites);
        report
    }

    /// Rules spare established packets, unless a flood has such packets too.
    fn find_established_drop(
        &self,
        sample: &ReplayedHeaders,
        sites: &[SiteScore],
    ) -> Option<String> {
        let (time_s, flow_index) =
            iter_servers(sites).find_map(|server| server.established_drop)?;
        let name = &self.facts.scenario.flows[flow_index].name;
        let mut floods = self
            .attacks
            .iter()
            .map(|attack| &sample.populations[attack.flow_index]);
        floods.all(|flood| !flood.has_established).then(|| format!("dropped established packets of flow {name:?} from {time_s:.3} s, although no flood has any"))
    }

    fn add_flood(&self, report: &mut Report, sites: &[SiteScore], attack_index: usize) {
        let attack = &self.attacks[attack_index];
        let topology = self.facts.scenario.topology;
        let mut site_reports = Vec::new();
        let mut site_violations = Vec::new();
        let mut is_challenged = true;
        for (site, score) in sites.iter().enumerate() {
            let ByEffect {
                dropped: timings,
                mitigated,
            } = &score.timings[attack_index];
            site_violations.extend(check_site_mitigation(topology, attack, timings));
            is_challenged &= check_site_mitigation(topology, attack, mitigated).is_none();
            let unhealthy_count = timings
                .iter()
                .map(|timing| timing.unhealthy_count)
                .max()
                .unwrap_or(0);
            site_reports.extend(timings.iter().max_by_key(|timing| timing.time_to_drop).map(
                |slowest| {
                    SiteReport {
                        site,
                        threshold_multiple: attack.threshold_multiples[site],
                        time_to_drop_ms: slowest.time_to_drop,
                        time_to_challenge_ms: mitigated
                            .iter()
                            .map(|timing| timing.time_to_drop)
                            .max()
                            .filter(|time| *time < slowest.time_to_drop),
                        crashed_fraction: unhealthy_count as f64 / topology.servers_per_site as f64,
                        slowest_server: topology.get_name(slowest.slowest_node),
                        pulse_time_to_drop_ms: timings
                            .iter()
                            .map(|timing| timing.time_to_drop)
                            .collect(),
                    }
                },
            ));
        }

        let outcome = match (
            site_reports.is_empty(),
            site_violations.is_empty(),
            is_challenged,
        ) {
            (_, false, true) => FloodOutcome::Challenged,
            (_, false, false) => FloodOutcome::Missed,
            (true, ..) if attack.attacked_times.iter().all(IntervalSet::is_empty) => {
                FloodOutcome::BelowThresholds
            }
            (true, ..) => FloodOutcome::NoHealthyServer,
            _ => FloodOutcome::Dropped,
        };
        let times = iter_servers(sites).map(|server| &server.dropping_times[attack_index]);
        let fleet_timings =
            attack.measure_fleet(&times.map(|times| &times.dropped).collect::<Vec<_>>());
        // A rule that no site derived cannot spread, which P4 has reported.
        if let Some(violation) = check_fleet_mitigation(topology, attack, &fleet_timings)
            .filter(|_| site_violations.is_empty())
        {
            let mut refusal_times = iter_servers(sites).flat_map(|server| &server.refusal_times);
            if refusal_times.any(|&time_s| time_s >= attack.flow.schedule.start_s) {
                report.warnings.push(format!(
                    "the log refused automatic rules at its limit: {}",
                    violation.evidence
                ));
            } else {
                report.violations.push(violation);
            }
        }
        report.violations.append(&mut site_violations);

        let scored: PacketTotals = sites
            .iter()
            .map(|site| site.scored_totals[attack.flow_index])
            .sum();
        let whole_run = sum_run_totals(sites, attack.flow_index);
        let leaked_fraction = compute_leaked_fraction(whole_run);
        let passed_percent = 100.0 * leaked_fraction.unwrap_or(1.0);
        report
            .warnings
            .extend(outcome.format_warning(&attack.flow.name, passed_percent));
        report.floods.push(FloodReport {
            name: attack.flow.name.clone(),
            victims: super::threshold::cover_victims(attack.flow),
            pps: round_to_u64(attack.flow.schedule.total_pps),
            outcome,
            sites: site_reports,
            fleet_time_to_drop_ms: fleet_timings.iter().map(|timing| timing.time_to_drop).max(),
            breakdown: (fleet_timings
                .iter()
                .max_by_key(|timing| timing.time_to_drop))
            .map(|timing| attack.build_breakdown(timing)),
            lapse_count: iter_servers(sites)
                .map(|server| server.lapses[attack_index].len())
                .sum(),
            dropped_fraction: scored.get_dropped_fraction(),
            leaked_packets: round_to_u64(whole_run.offered - whole_run.dropped),
            leaked_fraction,
        });
    }

    fn add_warnings(&self, report: &mut Report, sites: &[SiteScore]) {
        let unchecked_counts = iter_servers(sites).map(|server| server.unchecked_revision_count);
        if let Some(count @ 1..) = unchecked_counts.max() {
            report.warnings.push(format!("up to {count} revisions of a server were not compared with the log, because no witness recorded them in full"));
        }
        let tmpfs_count = report.hosts.iter().filter(|host| host.is_on_tmpfs).count();
        if tmpfs_count > 0 {
            report.warnings.push(format!("{tmpfs_count} of {} hosts kept their nodes' data on tmpfs, so the times include no wait for their disks", report.hosts.len()));
        }
        if report.generated_fraction < 0.99 {
            report.warnings.push(format!(
                "the packet threads were saturated and generated {:.1}% of the traffic; a larger thinning reduces their load",
                report.generated_fraction * 100.0
            ));
        }
        let saturated_points = report
            .resources
            .iter()
            .filter(|point| point.host_cpu_percent >= SATURATED_CPU_PERCENT);
        let saturated_percent = 100 * saturated_points.count() / report.resources.len().max(1);
        if saturated_percent >= 10 {
            report.warnings.push(format!("all cores of a host were busy for {saturated_percent}% of the run, so the times include waiting for a core"));
        }
        let preloaded_count = self.facts.scenario.count_preloaded_rules();
        if preloaded_count < self.facts.scenario.churn.preloaded_rule_count {
            report.warnings.push(format!("{preloaded_count} rules were preloaded, because 1% of rule_limit is kept for automatic rules"));
        }
    }
}

fn add_collateral(report: &mut Report, sites: &[SiteScore]) {
    let [all, victim, worst_flow] = [
        CollateralKind::All,
        CollateralKind::Victim,
        CollateralKind::WorstFlow,
    ]
    .map(|kind| {
        let peaks = sites
            .iter()
            .flat_map(|site| &site.collateral_peaks)
            .filter(|peak| peak.kind == kind);
        let Some(worst) = peaks.max_by(|left, right| left.fraction.total_cmp(&right.fraction))
        else {
            return 0.0;
        };
        if worst.fraction > kind.get_limit() {
            let (percent, limit_percent) = (worst.fraction * 100.0, kind.get_limit() * 100.0);
            report.exceeded_limits.push(format!(
                "dropped {percent:.3}% of {}; the limit is {limit_percent}%",
                worst.description
            ));
        }
        worst.fraction
    });
    report.collateral = Collateral {
        all,
        victim,
        worst_flow,
    };
}

fn add_lapses(report: &mut Report, sites: &[SiteScore]) {
    let mut lapses: Vec<_> = iter_servers(sites)
        .flat_map(|server| server.lapses.iter().flatten())
        .collect();
    lapses.sort_by_key(|lapse| std::cmp::Reverse(lapse.duration_ms));
    report.lapse_count = lapses.len();
    report.lapses = (lapses.into_iter().take(MAX_LISTED_LAPSES).cloned()).collect();
}

fn add_propagation(report: &mut Report, sites: &[SiteScore]) {
    let [mut latencies, mut catch_up_times] = [(); 2].map(|()| LatencyHistogram::default());
    for site in sites {
        for histogram in site.propagation_latencies.iter_histograms() {
            latencies.add_histogram(histogram);
        }
    }
    for server in iter_servers(sites).filter(|server| server.propagation.max_catch_up_s > 0.0) {
        catch_up_times.add_latency(server.propagation.max_catch_up_s);
    }
    report.catch_up_ms = catch_up_times.compute_percentiles();
    report.max_catch_up_ms = report.catch_up_ms.max;
    report.rule_propagation_ms = latencies.compute_percentiles();
    report.max_rule_propagation_ms = report.rule_propagation_ms.max;
}

fn summarize_traffic(sites: &[SiteScore]) -> Vec<TrafficBin> {
    let bins: Vec<usize> = (0..sites[0].bin_totals.len()).collect();
    let summarize_bins = |bins: &[usize]| {
        let [legitimate, flood]: [PacketTotals; 2] = [0, 1].map(|kind| {
            sites
                .iter()
                .flat_map(|site| bins.iter().map(move |&bin| site.bin_totals[bin][kind]))
                .sum()
        });
        let convert_to_pps =
            |packets: f64| (packets * BINS_PER_S as f64 / bins.len() as f64).round();
        TrafficBin {
            time_s: bins[0] as f64 / BINS_PER_S as f64,
            legitimate_pps: convert_to_pps(legitimate.offered),
            legitimate_dropped_pps: convert_to_pps(legitimate.dropped),
            flood_pps: convert_to_pps(flood.offered),
            flood_dropped_pps: convert_to_pps(flood.dropped),
        }
    };
    bins.chunks(bins.len().div_ceil(MAX_TRAFFIC_POINTS))
        .map(summarize_bins)
        .collect()
}

fn limit_violations(mut violations: Vec<Violation>) -> Vec<Violation> {
    violations.sort_by_key(|violation| violation.promise);
    let mut kept = Vec::new();
    for group in violations.chunk_by(|left, right| left.promise == right.promise) {
        kept.extend(group.iter().take(MAX_VIOLATIONS_PER_PROMISE).cloned());
        if group.len() > MAX_VIOLATIONS_PER_PROMISE {
            kept.push(group[0].promise.report_violation(format!(
                "and {} more",
                group.len() - MAX_VIOLATIONS_PER_PROMISE
            )));
        }
    }
    kept
}
