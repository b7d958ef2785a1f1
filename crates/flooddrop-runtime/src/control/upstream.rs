//! Gives the exporter its counters, and its routes to the BGP speaker.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use flooddrop_bgp::{SessionState, SessionStatus, Speaker};
use flooddrop_core::number::format_count;
use flooddrop_core::{FeatureLevel, MonotonicTime, RuleId};
use flooddrop_filter::DataPlane;
use flooddrop_node::Node;
use flooddrop_upstream::{Exporter, SESSION_LEASE, SessionSummary, UpstreamReport};

use crate::alerts::AlertCode;
use crate::context::AgentContext;

/// Half the shortest period of the rounds, so that each has a new reading.
const LINK_READING_INTERVAL: Duration = Duration::from_millis(25);
const RULE_READING_INTERVAL: Duration = Duration::from_secs(1);
/// Each renewal wakes the speaker's thread.
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// A router without a session raises an alert after this time, which spans a change of speakers.
const SESSION_ALERT_DELAY: Duration = Duration::from_secs(5);

/// When the counters were read, and the bytes of each rule.
type RuleTotals = (Instant, BTreeMap<RuleId, u64>);

/// Reads rule counters on a thread of its own: the kernel's wait while a filter is loaded.
fn spawn_counter_reader(
    data_plane: Arc<dyn DataPlane>,
) -> io::Result<(SyncSender<Vec<RuleId>>, Receiver<RuleTotals>)> {
    let (request_sender, requests) = mpsc::sync_channel::<Vec<RuleId>>(1);
    let (reply_sender, replies) = mpsc::channel();
    let read_counters = move || {
        for ids in requests {
            let read_bytes = |id| Some((id, data_plane.get_rule_counter(id)?.bytes));
            let totals = ids.into_iter().filter_map(read_bytes).collect();
            drop(reply_sender.send((Instant::now(), totals)));
        }
    };
    let builder = std::thread::Builder::new().name("counters".into());
    builder.spawn(read_counters)?;
    Ok((request_sender, replies))
}

pub(super) struct UpstreamDriver {
    context: Arc<AgentContext>,
    speaker: Speaker,
    counter_requests: SyncSender<Vec<RuleId>>,
    counter_replies: Receiver<RuleTotals>,
    next_link_reading_time: MonotonicTime,
    next_rule_reading_time: MonotonicTime,
    /// The exporter's version of the speaker's routes, and the speaker's generation of them.
    route_version: u64,
    generation: u64,
    /// The last round that renewed the lease, and when.
    lease: Option<(u64, MonotonicTime)>,
    is_uplink_full: bool,
    /// When every router last had a session with some server.
    all_connected_time: MonotonicTime,
}

impl UpstreamDriver {
    /// Enables the node's exporter, unless the site has neither `uplink_bps` nor a router.
    pub(super) fn start(
        context: &Arc<AgentContext>,
        node: &mut Node,
        hosts: Vec<IpAddr>,
    ) -> io::Result<Option<Self>> {
        let config = &context.config;
        let Some(export_config) = config.agent.build_export_config() else {
            return Ok(None);
        };
        node.set_uplink_threshold(export_config.uplink_bps);
        node.enable_upstream(export_config);
        let sessions = (config
            .agent
            .list_bgp_sessions(config.node.peer_address.ip()))
        .map_err(|cause| io::Error::new(io::ErrorKind::InvalidInput, cause))?;
        let (counter_requests, counter_replies) =
            spawn_counter_reader(Arc::clone(&context.data_plane))?;
        let driver = Self {
            context: Arc::clone(context),
            speaker: Speaker::start(sessions)?,
            counter_requests,
            counter_replies,
            next_link_reading_time: MonotonicTime::ZERO,
            next_rule_reading_time: MonotonicTime::ZERO,
            route_version: 0,
            generation: 0,
            lease: None,
            is_uplink_full: false,
            all_connected_time: MonotonicTime::ZERO,
        };
        driver.set_host_addresses(node, hosts);
        Ok(Some(driver))
    }

    /// Keeps routes from the fleet's `hosts`, and from both ends of this server's sessions.
    pub(super) fn set_host_addresses(&self, node: &mut Node, hosts: Vec<IpAddr>) {
        let settings = &self.context.config.agent;
        let routers = settings.bgp_peers.iter().map(|peer| peer.address.ip());
        let addresses = hosts
            .into_iter()
            .chain(routers)
            .chain(settings.bgp_source_address)
            .chain([self.context.config.node.peer_address.ip()]);
        if let Some(exporter) = node.exporter_mut() {
            exporter.set_own_addresses(addresses);
        }
    }

    /// Gives the node's exporter the counters and the state of the sessions, if they are due.
    pub(super) fn read_inputs(&mut self, node: &mut Node, now: MonotonicTime) {
        let Some(exporter) = node
            .exporter_mut()
            .filter(|_| now >= self.next_link_reading_time)
        else {
            return;
        };
        self.next_link_reading_time = now + LINK_READING_INTERVAL;
        let totals = self.context.data_plane.get_totals();
        let mut received = totals.passed;
        received += totals.dropped;
        exporter.record_link_total(now, received.packets, received.bytes);
        for (time, totals) in self.counter_replies.try_iter() {
            exporter.record_rule_totals(now - time.elapsed(), totals);
        }
        if now >= self.next_rule_reading_time {
            self.next_rule_reading_time = now + RULE_READING_INTERVAL;
            let ids = exporter.list_counted_rules();
            if !ids.is_empty() {
                drop(self.counter_requests.try_send(ids));
            }
        }
        let sessions = self.speaker.get_status();
        let has_routes = |(_, session): &(usize, &SessionStatus)| session.sent_generation.is_some();
        let summary = SessionSummary {
            peer_mask: (sessions.iter().enumerate().filter(has_routes))
                .fold(0, |mask, (index, _)| mask | 1 << index),
            has_outdated_routes: !(sessions.iter())
                .all(|session| session.has_only_routes_since(self.generation)),
        };
        exporter.set_sessions(self.route_version, summary);
        *self.context.bgp_sessions.lock() = sessions;
    }

    /// Follows the exporter's routes and role, after an input.
    pub(super) fn apply_outputs(&mut self, node: &Node, now: MonotonicTime) {
        let Some(exporter) = node.exporter() else {
            return;
        };
        let ((version, routes), round) = (exporter.get_routes(), exporter.round());
        if std::mem::replace(&mut self.route_version, version) != version {
            let is_dry_run = self.context.config.agent.bgp_dry_run;
            if exporter.is_speaker() || is_dry_run {
                tracing::info!(
                    route_count = routes.len(),
                    is_dry_run,
                    "the site's routes have changed"
                );
            }
            let result = self
                .speaker
                .set_routes(routes.iter().filter(|_| !is_dry_run).cloned());
            // The previous routes must not stay, since they may match a new allowlist entry.
            self.generation = result
                .inspect_err(|error| tracing::error!(%error, "all routes are withdrawn"))
                .or_else(|_| self.speaker.set_routes([]))
                .unwrap_or(self.generation);
        }
        if !exporter.is_speaker() {
            if self.lease.take().is_some() {
                self.speaker.close_sessions();
            }
        } else if (self.lease).is_none_or(|(last_round, time)| {
            round != last_round && now - time >= LEASE_RENEWAL_INTERVAL
        }) {
            self.lease = Some((round, now));
            self.speaker.renew_lease(SESSION_LEASE);
        }
    }

    /// Returns whether the link has become full, or is no longer, since [`Self::update_alerts`].
    pub(super) fn has_link_changed(&self, node: &Node) -> bool {
        node.exporter().is_some_and(Exporter::is_uplink_full) != self.is_uplink_full
    }

    /// Raises or clears the alerts about the link, the routes and the sessions.
    pub(super) fn update_alerts(&mut self, node: &Node, now: MonotonicTime) {
        let Some(report) = node.exporter().map(|exporter| exporter.build_report(now)) else {
            return;
        };
        self.is_uplink_full = report.is_uplink_full;
        let uplink_message = report.is_uplink_full.then(|| {
            format!(
                "the site receives {}bit/s on an uplink of {}bit/s, so legitimate packets are lost before any server sees them; see `flooddrop upstream list`",
                format_count(report.received_bps as f64),
                format_count(self.context.config.agent.uplink_bps.unwrap_or(0) as f64),
            )
        });
        let refusal_message = (report.refusals.first())
            .map(|(rule, refusal)| format!("rule {} has no route, because {refusal}", rule.id));
        let level = node.log_state().feature_level();
        let session_message = if !node.log_state().cursor().is_empty() && level < FeatureLevel::V4 {
            Some(
                "uplink_bps and bgp_peers have no effect before `flooddrop upgrade finish`"
                    .to_owned(),
            )
        } else {
            self.describe_session_fault(&report, now)
        };
        let alerts = &self.context.alerts;
        alerts.set_alert(AlertCode::UplinkFull, uplink_message);
        alerts.set_alert(AlertCode::RouteRefused, refusal_message);
        alerts.set_alert(AlertCode::BgpFailing, session_message);
    }

    fn describe_session_fault(
        &mut self,
        report: &UpstreamReport,
        now: MonotonicTime,
    ) -> Option<String> {
        let sessions = self.context.bgp_sessions.lock();
        let site_mask = report
            .speakers
            .iter()
            .fold(0, |mask, (_, peer_mask)| mask | peer_mask);
        let unreached =
            (sessions.iter().enumerate()).find(|(index, _)| site_mask >> index & 1 == 0);
        match unreached {
            None => self.all_connected_time = now,
            Some((_, session)) if now - self.all_connected_time >= SESSION_ALERT_DELAY => {
                let cause = (session.last_error.as_ref())
                    .map_or_else(String::new, |error| format!(": {error}"));
                return Some(format!(
                    "no server of this site has a BGP session with {}{cause}",
                    session.peer
                ));
            }
            Some(_) => {}
        }
        let mut established = sessions
            .iter()
            .filter(|session| session.state == SessionState::Established);
        established.find_map(|session| {
            let route = session
                .unsupported_routes
                .iter()
                .chain(&session.quarantined_routes)
                .next()?;
            Some(format!(
                "the router {} does not accept the route `{route}`",
                session.peer
            ))
        })
    }
}
