//! `demo`: a built-in scenario, narrated from the agents' APIs while it runs.

use std::convert::Infallible;
use std::process::ExitCode;

use flooddrop_core::number::format_count;
use flooddrop_core::{Match, Origin, RuleId};
use hyper::Method;
use serde::Deserialize;

use super::run::RunOptions;
use super::{kernel_demo, run_validated_fleet};
use crate::kernel::FrameClassifier;
use crate::launcher::ApiClient;
use crate::run::{DataPlaneKind, HostRun, ProgressDisplay, RunClock};
use flooddrop_scenario::{Scenario, ScenarioSource};

const SCENARIO_TEXT: &str = include_str!("demo.toml");
/// The scenario names the sites 0 to 2.
const MIN_SITE_COUNT: u16 = 3;
const EVENT_POLL_INTERVAL_S: f64 = 0.1;

#[derive(Debug, clap::Args)]
pub struct DemoArguments {
    #[command(flatten)]
    options: RunOptions,
}

impl DemoArguments {
    pub(super) fn execute(self) -> anyhow::Result<ExitCode> {
        if self.options.data_plane == DataPlaneKind::Xdp {
            anyhow::ensure!(
                self.options == RunOptions::from_data_plane(DataPlaneKind::Xdp),
                "demo --data-plane xdp runs no scenario, so it takes no other option; use run --data-plane xdp"
            );
            FrameClassifier::check_requirements()?;
            return run_validated_fleet(kernel_demo::run_demo());
        }
        anyhow::ensure!(
            self.options
                .overrides
                .sites
                .is_none_or(|count| count >= MIN_SITE_COUNT),
            "the demo needs --sites {MIN_SITE_COUNT} or more"
        );
        let source = ScenarioSource {
            path: "demo.toml".into(),
            text: SCENARIO_TEXT.to_owned(),
            overrides: self.options.overrides,
        };
        self.options
            .run_locally(source, |host| Monitor::new(host).watch_fleet())
    }
}

#[derive(Default, Deserialize)]
struct EventPage {
    events: Vec<Event>,
}

#[derive(Deserialize)]
struct Event {
    sequence: u64,
    time_unix_ms: u64,
    #[serde(rename = "type")]
    kind: String,
    rule: Option<EventRule>,
}

#[derive(Deserialize)]
struct EventRule {
    id: RuleId,
    origin: Origin,
    #[serde(rename = "match")]
    matcher: Match,
}

struct Monitor {
    scenario: Scenario,
    progress: ProgressDisplay,
    clock: RunClock,
    client: ApiClient,
    /// By node index.
    api_urls: Vec<String>,
}

impl Monitor {
    fn new(host: &HostRun) -> Self {
        let topology = host.scenario.topology;
        let dashboard_url = host
            .fleet
            .manifest
            .format_dashboard_url(topology.servers_per_site - 1);
        host.progress
            .print_line(&format!("Dashboard: {dashboard_url}\n"));
        Self {
            scenario: host.scenario.clone(),
            progress: host.progress.clone(),
            clock: host.clock,
            client: host.fleet.client.clone(),
            api_urls: host.fleet.manifest.list_api_urls(),
        }
    }

    async fn watch_fleet(self) -> Infallible {
        tokio::select! {
            never = self.announce_floods() => never,
            never = self.print_new_rules() => never,
            never = self.show_packet_rates() => never,
        }
    }

    async fn announce_floods(&self) -> Infallible {
        let topology = self.scenario.topology;
        let fleet = format!(
            "{} sites of {} servers",
            topology.site_count, topology.servers_per_site
        );
        self.progress
            .print_event(0.0, &format!("{fleet} learn their legitimate traffic"));
        for (_, flood) in self.scenario.iter_floods() {
            let schedule = &flood.schedule;
            let sites =
                (0..topology.site_count).filter(|&site| schedule.get_minimum_site_rate(site) > 0.0);
            let rates: Vec<_> = sites
                .map(|site| {
                    format!(
                        "{}pps at site {site}",
                        format_count(schedule.get_minimum_site_rate(site))
                    )
                })
                .collect();
            self.clock.sleep_until(schedule.start_s).await;
            self.progress.print_event(
                schedule.start_s,
                &format!("{} starts: {}", flood.name, rates.join(", ")),
            );
        }
        std::future::pending().await
    }

    /// Follows the last server of each site, which no fault of the demo kills.
    async fn print_new_rules(&self) -> Infallible {
        let topology = self.scenario.topology;
        let mut last_sequences = vec![0; topology.site_count];
        loop {
            let mut lines = Vec::new();
            for (site, last_sequence) in last_sequences.iter_mut().enumerate() {
                let url = format!(
                    "{}/v1/events?after={last_sequence}",
                    self.api_urls[topology.get_site_agents(site).end - 1]
                );
                let page: EventPage = self
                    .client
                    .fetch_json(Method::GET, &url, String::new())
                    .await
                    .unwrap_or_default();
                *last_sequence = page
                    .events
                    .last()
                    .map_or(*last_sequence, |event| event.sequence);
                lines.extend(
                    page.events.iter().filter_map(|event| {
                        Some((event.time_unix_ms, describe_event(site, event)?))
                    }),
                );
            }
            lines.sort();
            for (unix_ms, line) in lines {
                self.progress
                    .print_event(unix_ms as f64 / 1e3 - self.clock.get_start_unix_s(), &line);
            }
            self.clock
                .sleep_until(self.clock.read_time_s() + EVENT_POLL_INTERVAL_S)
                .await;
        }
    }

    /// Shows what the real filters passed and dropped in the last second.
    async fn show_packet_rates(&self) -> Infallible {
        let mut totals = vec![(0, 0); self.scenario.topology.agents().len()];
        loop {
            self.clock
                .sleep_until(self.clock.read_time_s().floor() + 1.0)
                .await;
            let (mut passed, mut dropped) = (0, 0);
            for (total, api_url) in totals.iter_mut().zip(&self.api_urls) {
                let status = self.client.fetch_status(api_url).await;
                passed += status.packets_passed.saturating_sub(total.0);
                dropped += status.packets_dropped.saturating_sub(total.1);
                *total = (status.packets_passed, status.packets_dropped);
            }
            self.progress.set_message(format!(
                "passing {}pps, dropping {}pps",
                format_count(passed as f64),
                format_count(dropped as f64)
            ));
        }
    }
}

fn describe_event(site: usize, event: &Event) -> Option<String> {
    let rule = event
        .rule
        .as_ref()
        .filter(|rule| event.kind == "create" && rule.origin == Origin::Automatic)?;
    Some(if rule.id.is_local() {
        format!("site {site} detects it and drops {}", rule.matcher)
    } else {
        format!("site {site} receives rule {} from the log", rule.id)
    })
}
