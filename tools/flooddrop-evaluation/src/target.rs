//! Judges a report against the targets, which are stricter than the promises.

use flooddrop_scenario::Scenario;
use flooddrop_scenario::report::{FloodOutcome, FloodReport, Promise, Report, TimeToDrop};
use flooddrop_traffic::Flow;

const DEADLINE_MS: u64 = 3000;
/// From this duration on, users notice a false rule as an outage.
const LONG_FALSE_RULE_S: f64 = 3.0;
/// How much later than its site target the whole fleet may drop a flood.
const FLEET_ALLOWANCE_MS: u64 = 500;
/// A flood that starts earlier than this meets a detector that has no baseline yet.
const WARM_UP_S: f64 = 5.0;
/// More new vectors than this at once have only the deadline as their target.
const MAX_FAST_VECTORS: usize = 8;
/// How long after its TTL, counted from the end of the last flood, a rule may still be enforced.
const EXPIRY_ALLOWANCE_S: f64 = 10.0;

/// A requirement on the defense.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// No rule is made for legitimate traffic.
    NoFalseRule,
    /// No such rule is enforced against its traffic for 3 s.
    ShortFalseRule,
    /// Every healthy server of an attacked site drops the flood within 3 s (P4).
    Deadline,
    /// Few enough legitimate packets are dropped.
    Collateral,
    /// The site and the fleet drop the flood within their time-to-drop targets.
    Speed,
    /// Enough of the flood is dropped.
    Coverage,
    /// No rule remains long after the last flood.
    Expiry,
    /// The report has no violation other than of P4.
    OtherPromise,
}

/// A missed target.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Miss {
    /// The target.
    pub target: Target,
    /// The measured value and the limit.
    pub description: String,
}

/// The result of one scenario.
#[derive(Clone, Debug)]
pub struct CaseScore {
    /// The report, as `flooddrop run` writes it.
    pub report: Report,
    /// Empty if the run met every target.
    pub misses: Vec<Miss>,
}

impl CaseScore {
    pub(crate) fn new(scenario: &Scenario, report: Report) -> Self {
        let mut misses = Vec::new();
        if let Some(rule) = report.automatic_rules.iter().find(|rule| rule.is_false) {
            let count = report.false_rule_count;
            misses.push((
                Target::NoFalseRule,
                format!(
                    "{count}, the first at {:.2} s for {:.2} s: {} {}",
                    rule.time_s,
                    rule.duration_s.unwrap_or(0.0),
                    rule.action,
                    rule.matcher
                ),
            ));
        }
        if report.longest_false_rule_s >= LONG_FALSE_RULE_S {
            let description = format!("one lasted {:.2} s", report.longest_false_rule_s);
            misses.push((Target::ShortFalseRule, description));
        }
        for violation in &report.violations {
            let target = if violation.promise == Promise::Mitigation {
                Target::Deadline
            } else {
                Target::OtherPromise
            };
            misses.push((target, violation.to_string()));
        }
        // Without a flood, a false rule is the cause of every exceeded limit.
        if !report.floods.is_empty() || report.false_rule_count == 0 {
            let limits = report.exceeded_limits.iter();
            misses.extend(limits.map(|limit| (Target::Collateral, limit.clone())));
        }
        for ((_, flow), flood) in scenario.iter_floods().zip(&report.floods) {
            misses.extend(
                check_flood(scenario, flow, flood)
                    .filter(|_| flood.outcome == FloodOutcome::Dropped),
            );
        }
        misses.extend(check_expiry(scenario, &report));
        misses.dedup_by_key(|miss| miss.0);
        Self {
            report,
            misses: misses
                .into_iter()
                .map(|(target, description)| Miss {
                    target,
                    description,
                })
                .collect(),
        }
    }
}

fn check_expiry(scenario: &Scenario, report: &Report) -> Option<(Target, String)> {
    // Repeated pulses lengthen a rule's TTL.
    let get_end_s = |(_, flow): (_, &Flow)| {
        flow.schedule
            .pulse
            .map_or(flow.schedule.end_s, |_| f64::INFINITY)
    };
    let end_s = scenario.iter_floods().map(get_end_s).reduce(f64::max)?;
    let rules_end_s = report.automatic_rules_end_s;
    (rules_end_s > end_s + scenario.policy.rule_ttl.as_secs_f64() + EXPIRY_ALLOWANCE_S)
        .then(|| (Target::Expiry, format!("a rule was enforced until {rules_end_s:.2} s, but the last flood ended at {end_s:.2} s")))
}

fn check_flood(scenario: &Scenario, flow: &Flow, flood: &FloodReport) -> Option<(Target, String)> {
    let name = &flow.name;
    let target_fraction = if flow.is_capture() { 0.95 } else { 0.99 };
    if let Some(fraction) = flood
        .dropped_fraction
        .filter(|&fraction| fraction < target_fraction)
    {
        return Some((
            Target::Coverage,
            format!("{:.2}% of {name} was dropped", fraction * 100.0),
        ));
    }
    let mut fleet_target_ms = 0;
    for site in &flood.sites {
        let (time, multiple) = (site.time_to_drop_ms, site.threshold_multiple);
        let target_ms = get_target_ms(scenario, flow, multiple);
        if time > TimeToDrop::Milliseconds(target_ms) {
            return Some((
                Target::Speed,
                format!(
                    "{name} at {multiple:.1}x took {time} at site {}; the target is {target_ms} ms",
                    site.site
                ),
            ));
        }
        fleet_target_ms = fleet_target_ms.max(target_ms + FLEET_ALLOWANCE_MS);
    }
    let time = flood.fleet_time_to_drop_ms?;
    (time > TimeToDrop::Milliseconds(fleet_target_ms)).then(|| {
        (
            Target::Speed,
            format!("{name} took {time} across the fleet; the target is {fleet_target_ms} ms"),
        )
    })
}

fn get_target_ms(scenario: &Scenario, flow: &Flow, threshold_multiple: f64) -> u64 {
    let schedule = &flow.schedule;
    let vectors = scenario
        .iter_floods()
        .filter(|(_, other)| (other.schedule.start_s - schedule.start_s).abs() < 1.0);
    if threshold_multiple < 2.0
        || schedule.ramp_s > 0.0
        || schedule.start_s < WARM_UP_S
        || vectors.count() > MAX_FAST_VECTORS
    {
        DEADLINE_MS
    } else if threshold_multiple < 5.0 {
        1000
    } else if scenario.control_loss > 0.0 || !scenario.faults.is_empty() {
        500
    } else {
        250
    }
}
