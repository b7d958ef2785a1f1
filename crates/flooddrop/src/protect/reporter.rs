//! What `protect` prints: a summary at the start, then a line for each rule and alert.

use std::io::{IsTerminal, stdout};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use flooddrop_agent::{Event, EventKind, Status};
use flooddrop_client::PROTECT_DIRECTORY;
use flooddrop_core::number::format_count;
use flooddrop_core::{Mode, Origin, Policy};

use super::directory::HostFleet;
use super::output::print_line;

const RATE_INTERVAL: Duration = Duration::from_secs(5);
/// Alerts are normal until the log has started, which takes well under this.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_LISTED_PREFIXES: usize = 8;
/// The further changes of an import are only counted.
const MAX_LISTED_CHANGES: usize = 100;

fn print_event(description: &str) {
    let time = humantime::format_rfc3339_seconds(SystemTime::now());
    print_line(&format!("{time}  {description}"));
}

pub(super) struct Reporter {
    /// The end of the summary. `None` once that has been printed.
    instructions: Option<String>,
    started_at: Instant,
    alert_codes: Vec<String>,
    /// The time and the passed and dropped packets at the start of the current interval.
    previous_totals: Option<(Instant, u64, u64)>,
}

impl Reporter {
    pub(super) fn new(fleet: &HostFleet, directory: &Path) -> Self {
        let url = fleet.agent.node.get_api_url();
        // A service's output goes to a log that others can read.
        let dashboard = if stdout().is_terminal() {
            format!("{url}/#token={}", fleet.token)
        } else {
            format!(
                "{url}, with the token in {}",
                directory.join("token").display()
            )
        };
        let option = if directory == Path::new(PROTECT_DIRECTORY) {
            String::new()
        } else {
            format!(" --fleet {}", directory.display())
        };
        Self {
            instructions: Some(format!(
                "  Sampling   1 packet in {}\n  Dashboard  {dashboard}\n\
                 Try `flooddrop{option} status` in another terminal, as root. Press Ctrl-C to stop.\n",
                fleet.agent.agent.sample_rate
            )),
            started_at: Instant::now(),
            alert_codes: Vec::new(),
            previous_totals: None,
        }
    }

    pub(super) fn report_policy(&mut self, status: &Status, policy: &Policy) {
        let addresses = format_addresses(policy);
        let Some(instructions) = self.instructions.take() else {
            return print_event(&format!("The protected addresses are now {addresses}"));
        };
        let site_modes = policy.site_overrides.iter().map(|entry| entry.mode);
        let mut modes = site_modes.chain(policy.prefix_overrides.iter().map(|entry| entry.mode));
        let has_enforce_override = modes.any(|mode| mode == Some(Mode::Enforce));
        print_line(match policy.mode {
            Mode::Observe if has_enforce_override => {
                "This host is observed, except where the policy sets mode=enforce."
            }
            Mode::Enforce => "This host is protected.",
            Mode::Observe => "This host is observed: floods are reported, and nothing is dropped.",
        });
        for source in &status.sample_sources {
            let reason = source.fallback_reason.as_ref();
            let note = reason.map_or_else(String::new, |reason| {
                format!(" (slower than native: {reason})")
            });
            print_line(&format!("  Interface  {}{note}", source.name));
        }
        print_line(&format!(
            "  Addresses  {addresses}\n  Threshold  {} pps above the usual traffic\n{instructions}",
            format_count(policy.threshold_pps as f64)
        ));
    }

    pub(super) fn report_changes(&mut self, status: &Status, events: &[Event]) {
        if self.instructions.is_some() && self.started_at.elapsed() < STARTUP_TIMEOUT {
            return;
        }
        let mut descriptions = events.iter().filter_map(describe_event);
        for description in descriptions.by_ref().take(MAX_LISTED_CHANGES) {
            print_event(&description);
        }
        if let count @ 1.. = descriptions.count() {
            print_event(&format!("Further changes of rules: {count}"));
        }
        for alert in &status.alerts {
            if !self.alert_codes.contains(&alert.code) {
                print_event(&format!("Alert: {}", alert.message));
            }
        }
        self.alert_codes = status
            .alerts
            .iter()
            .map(|alert| alert.code.clone())
            .collect();
        self.report_rates(status);
    }

    /// Prints the packet rates at intervals, while an attack lasts.
    fn report_rates(&mut self, status: &Status) {
        let totals = (
            Instant::now(),
            status.packets_passed,
            status.packets_dropped,
        );
        let (time, passed, dropped) = *self.previous_totals.get_or_insert(totals);
        if status.attack_count == 0 {
            self.previous_totals = None;
        } else if time.elapsed() >= RATE_INTERVAL {
            let format_rate =
                |count: u64| format_count(count as f64 / time.elapsed().as_secs_f64());
            print_event(&format!(
                "Traffic is above the threshold: dropping {} pps, passing {} pps",
                format_rate(status.packets_dropped.saturating_sub(dropped)),
                format_rate(status.packets_passed.saturating_sub(passed))
            ));
            self.previous_totals = Some(totals);
        }
    }
}

fn format_addresses(policy: &Policy) -> String {
    let prefixes = &policy.protected_prefixes;
    let mut items: Vec<_> = prefixes
        .iter()
        .take(MAX_LISTED_PREFIXES)
        .map(ToString::to_string)
        .collect();
    if prefixes.is_empty() {
        items.push("none yet; each is added when the host gets it".to_owned());
    } else if prefixes.len() > items.len() {
        items.push(format!("and {} more", prefixes.len() - items.len()));
    }
    items.join(", ")
}

/// Describes the start and the end of each saved rule. A local rule is saved within milliseconds, so
/// its own events would only repeat those.
fn describe_event(event: &Event) -> Option<String> {
    event.revision?;
    Some(match &event.kind {
        EventKind::Create(entry) => {
            let rule = entry.rule.decode();
            let cause = match (rule.origin, &rule.evidence) {
                (Origin::Automatic, Some(evidence)) => {
                    let excess_pps = evidence.rate_pps.saturating_sub(evidence.baseline_pps);
                    format!("Flood of {} pps. ", format_count(excess_pps as f64))
                }
                _ => String::new(),
            };
            format!(
                "{cause}Rule {}: {} {}",
                rule.id,
                rule.action.name(),
                rule.matcher
            )
        }
        EventKind::Withdraw(rule) => format!("Rule {} was withdrawn", rule.decode_id()),
        EventKind::Expire(rule) => format!("Rule {} expired", rule.decode_id()),
        EventKind::Merge { rule, merged_into } => {
            format!("Rule {} was merged into {merged_into}", rule.decode_id())
        }
        _ => return None,
    })
}
