//! Answers queries about this server and its site.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Match, Origin, PeerIdentity};
use flooddrop_detect::MatchEstimate;
use flooddrop_log::EncodedRule;
use flooddrop_net::Connection;
use flooddrop_runtime::{AgentContext, AlertCode, ControlStopped};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use crate::attack_record::AttackRecord;
use crate::attacks::AttackTracker;
use crate::confinement::Confinement;
use crate::events::EventBuffer;
use crate::history::{Category, HistorySearch, HistoryService, StoredEntry, Subject};
use crate::inspection::{Inspector, UsedGrants};
use crate::query::{
    FORMAT_VERSION, HistoryAnswer, InspectionRequest, MAX_REPORTED_RULES, MIN_FORMAT_VERSION,
    PeerQuery, ServerReport, SiteStatusReport, decode_query, encode_frame,
};
use crate::report::{ReportSource, TrafficRecorder};
use crate::rule_search::{LAST_GLOBAL_ID, Term, search_rules};
use crate::status::{Alert, Status};
use crate::timeline::Timeline;
use crate::victims::{VictimTotals, merge_victims};
use crate::view::{ModeIndex, RuleJson, RuleRow, find_global_copy};

/// Besides one for each site: a flood at all sites makes each connect to the incidents' coordinators.
const MAX_CONNECTIONS: usize = 256;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Keeps the reports of 300 attacked sites within 2 MB. [`PeerQuery::Attacks`] has the others.
const MAX_REPORTED_ATTACKS: usize = 8;
const MAX_EXAMPLE_HEADERS: usize = 4;

pub(crate) struct Responder {
    pub(crate) context: Arc<AgentContext>,
    pub(crate) events: Arc<EventBuffer>,
    pub(crate) history: Arc<HistoryService>,
    pub(crate) attacks: Arc<AttackTracker>,
    pub(crate) traffic: Arc<TrafficRecorder>,
    pub(crate) used_grants: Arc<UsedGrants>,
}

impl Responder {
    pub(crate) async fn collect_status(&self) -> Result<Status, ControlStopped> {
        Status::collect(&self.context, &self.events).await
    }

    /// Returns the frame that answers `query`, for a peer of format `version`.
    pub(super) async fn answer_query(
        &self,
        peer: PeerIdentity,
        query: PeerQuery,
        version: u32,
    ) -> Result<Vec<u8>, ControlStopped> {
        let (identity, is_v2) = (self.context.config.node.identity, version < FORMAT_VERSION);
        let convert_records = |records: &mut [AttackRecord]| {
            (records.iter_mut().filter(|_| is_v2)).for_each(AttackRecord::convert_to_v2);
        };
        Ok(match query {
            PeerQuery::Site => {
                let mut report = self.build_site_report().await?;
                convert_records(&mut report.attacks);
                (report.victims.iter_mut().filter(|_| is_v2)).for_each(VictimTotals::convert_to_v2);
                encode_frame(&report)
            }
            PeerQuery::FeatureLevel => encode_frame(&flooddrop_core::FeatureLevel::LATEST),
            PeerQuery::Upstream => {
                encode_frame(&crate::upstream::build_answer(&self.context).await?)
            }
            PeerQuery::Server => encode_frame(&ServerReport::from(self.collect_status().await?)),
            PeerQuery::Estimate(matcher) => encode_frame(&self.estimate_match(*matcher).await?),
            PeerQuery::Attacks => {
                let mut records = self.attacks.list_attacks().await?;
                convert_records(&mut records);
                encode_frame(&records)
            }
            PeerQuery::SearchAttacks(search) => {
                let mut answer =
                    (self.attacks.search_attacks(search, Confinement::default())).await?;
                convert_records(&mut answer.records);
                encode_frame(&answer)
            }
            PeerQuery::ConfinedAttacks(search, confinement) => {
                encode_frame(&self.attacks.search_attacks(search, confinement).await?)
            }
            PeerQuery::ConfinedHistory(mut search, confinement) => {
                search.confinement = confinement;
                encode_frame(&self.search_history(*search).await?)
            }
            PeerQuery::History(search) => {
                let mut answer = self.search_history(*search).await?;
                for entry in &mut answer.entries {
                    if let Subject::Attack(_, record) = &mut entry.subject {
                        convert_records(std::slice::from_mut(record));
                    }
                }
                encode_frame(&answer)
            }
            PeerQuery::LocalRules(terms) => {
                encode_frame(&serde_json::json!(self.search_local_rules(&terms).await?).to_string())
            }
            PeerQuery::RecordOverride(note) => {
                let is_accepted = peer.site == identity.site;
                if is_accepted {
                    self.history.append_subject(Subject::Note(note)).await;
                }
                encode_frame(&is_accepted)
            }
            PeerQuery::PastRules(packet, may_ask_peers) => {
                let terms = [Term::Packet(packet)];
                let (_, live_rules) = search_rules(&self.context, None, &terms, usize::MAX).await?;
                let mut answer = self.history.find_past_rules(packet, live_rules).await;
                if may_ask_peers {
                    answer = self.history.complete_past_rules(packet, answer).await;
                }
                encode_frame(&answer)
            }
            PeerQuery::SyncIncidents(request) => {
                encode_frame(&self.attacks.answer_incidents(peer.site, &request))
            }
            PeerQuery::Retired | PeerQuery::Inspect(_) => encode_frame(&None::<()>),
            PeerQuery::SyncAttacks(request) => encode_frame(
                &(peer.site == identity.site)
                    .then(|| self.attacks.answer_sync(peer.server, &request)),
            ),
        })
    }

    /// Estimates from this server's recent samples what `matcher` would apply to.
    pub(crate) async fn estimate_match(
        &self,
        matcher: Match,
    ) -> Result<MatchEstimate, ControlStopped> {
        let control = &self.context.control;
        let mut estimate = control
            .read_node(move |node, now| node.estimate_match(now, &matcher))
            .await?;
        estimate.example_headers.truncate(MAX_EXAMPLE_HEADERS);
        Ok(estimate)
    }

    pub(super) async fn build_site_report(&self) -> Result<SiteStatusReport, ControlStopped> {
        let status = self.collect_status().await?;
        let members = self
            .context
            .control
            .read_node(|node, _| {
                node.members()
                    .iter()
                    .map(|member| member.identity.server)
                    .collect()
            })
            .await?;
        let mut attacks = self.attacks.list_attacks().await?;
        let active = attacks.iter().filter(|record| record.is_active());
        let victims = merge_victims(active.map(VictimTotals::from).collect());
        attacks.truncate(MAX_REPORTED_ATTACKS);
        for record in &mut attacks {
            record.progress.timeline = Timeline::default();
        }
        let (site, rates) = (status.site_status, status.site_status.totals.rates);
        Ok(SiteStatusReport {
            round: site.round,
            member_count: site.member_count,
            contributor_count: site.contributor_count,
            min_revision: site.min_revision,
            max_revision: site.max_revision,
            ready_count: site.totals.ready_count,
            log_connected_count: site.totals.log_connected_count,
            passed_pps: rates.passed_pps,
            dropped_pps: rates.dropped_pps,
            passed_bps: rates.passed_bps,
            dropped_bps: rates.dropped_bps,
            members,
            log_age_ms: status.log_age_ms,
            alerts: self.list_site_alerts(&status.alerts),
            active_attack_count: status.attack_count,
            attacks,
            traffic: self.context.traffic.list_points(),
            allowed_pps: rates.allowed_pps,
            observed_pps: rates.observed_pps,
            suppressed_pps: rates.suppressed_pps,
            victims,
        })
    }

    fn list_site_alerts(&self, own_alerts: &[Alert]) -> Vec<Alert> {
        let (flags, site_name) = (
            self.context.get_site_flags(),
            &self.context.config.site_name,
        );
        let find_alert = |&code: &AlertCode| {
            let own_alert = own_alerts.iter().find(|alert| alert.code == code.name());
            own_alert.cloned().or_else(|| {
                let describe = || format!("`flooddrop status --site {site_name}` names the server");
                flags.has_alert(code).then(|| (code, describe()).into())
            })
        };
        AlertCode::ALL.iter().filter_map(find_alert).collect()
    }

    async fn search_history(&self, search: HistorySearch) -> Result<HistoryAnswer, ControlStopped> {
        let answer = HistoryAnswer {
            live_rules: self.find_live_rules(&search).await?,
            entries: self.history.search_entries(search.clone()).await,
            has_omissions: false,
            server: self.context.config.node.identity.server,
            complete_since_unix_ms: self.history.read_complete_since_unix_ms().await,
            recorded_since_unix_ms: self.history.read_start_unix_ms(Category::Policy).await,
        };
        Ok(self.history.complete_answer(search, answer).await)
    }

    /// Returns the rules that were neither created nor ended in the interval of `search`, but live.
    async fn find_live_rules(
        &self,
        search: &HistorySearch,
    ) -> Result<Vec<EncodedRule>, ControlStopped> {
        let origin = match search.category {
            None => None,
            Some(Category::Automatic) => Some(Origin::Automatic),
            Some(Category::Operator) => Some(Origin::Operator),
            Some(_) => return Ok(Vec::new()),
        };
        let (Some(unix_ms), None) = (search.since_unix_ms, search.attack_id) else {
            return Ok(Vec::new());
        };
        let terms = [
            Term::from_confinement(&search.confinement),
            origin.map(Term::Origin),
            search.rule_id.map(Term::Id),
            search.address.map(Term::Address),
            Some(Term::CreatedBefore { unix_ms }),
        ];
        let terms: Vec<_> = terms.into_iter().flatten().collect();
        let limit = search.limit.min(HistorySearch::MAX_LIMIT + 1);
        let (_, enforced) = search_rules(&self.context, None, &terms, limit).await?;
        let mut rules: Vec<_> = enforced.into_iter().map(|entry| entry.rule).collect();
        if let Some(until_unix_ms) = search.until_unix_ms {
            let later_entries = HistorySearch {
                since_unix_ms: Some(until_unix_ms.saturating_add(1)),
                limit: limit - rules.len(),
                ..HistorySearch::default()
            };
            let terms = terms.clone();
            let is_included = move |entry: &StoredEntry| {
                let rule = entry.subject.get_ended_rule();
                rule.is_some_and(|rule| terms.iter().all(|term| term.matches_rule(rule)))
            };
            let entries = self
                .history
                .filter_entries(later_entries, is_included)
                .await;
            rules.extend(
                entries
                    .iter()
                    .filter_map(|entry| entry.subject.get_ended_rule().cloned()),
            );
        }
        let mut rules = self
            .history
            .restore_rule_versions(rules, terms, unix_ms)
            .await;
        rules.truncate(limit);
        Ok(rules)
    }

    /// Omits the rules that every server lists as global ones, unless `terms` name an ID.
    async fn search_local_rules(&self, terms: &[Term]) -> Result<Vec<RuleRow>, ControlStopped> {
        let (_, rules) =
            search_rules(&self.context, Some(LAST_GLOBAL_ID), terms, usize::MAX).await?;
        let names_id = terms.iter().any(|term| matches!(term, Term::Id(_)));
        let read = self.context.control.read_node(move |node, _| {
            let pairs = rules
                .into_iter()
                .map(|rule| (find_global_copy(node, &rule), rule));
            let pairs = pairs.filter(|(copy_id, _)| names_id || copy_id.is_none());
            (
                pairs.take(MAX_REPORTED_RULES).collect::<Vec<_>>(),
                node.destination_modes().clone(),
            )
        });
        let (pairs, modes) = read.await?;
        let modes = ModeIndex::new(modes);
        let build_row = |(copy_id, rule)| RuleRow {
            rule: RuleJson::with_counters(rule, &*self.context.data_plane, &modes),
            copy_id,
        };
        Ok(pairs.into_iter().map(build_row).collect())
    }

    /// Serves each of `connections` in its own task. Past the limit, the peer asks another server.
    pub(crate) async fn serve_connections(
        self: &Arc<Self>,
        mut connections: mpsc::Receiver<Connection>,
    ) {
        let (permits, mut max_site_count) = (Arc::new(Semaphore::new(MAX_CONNECTIONS)), 0);
        while let Some(mut connection) = connections.recv().await {
            let site_count = (self.context.roster.borrow().as_ref())
                .map_or(0, |(roster, _)| roster.directory.sites.len());
            permits.add_permits(site_count.saturating_sub(max_site_count));
            max_site_count = max_site_count.max(site_count);
            let Ok(permit) = Arc::clone(&permits).try_acquire_owned() else {
                continue;
            };
            let responder = Arc::clone(self);
            tokio::spawn(async move {
                let _permit = permit;
                while let Ok(Ok(request)) =
                    timeout(IDLE_TIMEOUT, responder.answer_frame(&mut connection)).await
                {
                    if let Some(request) = request {
                        let inspector = responder.create_inspector();
                        return drop(inspector.serve_request(*request, connection).await);
                    }
                }
            });
        }
    }

    pub(crate) fn create_inspector(&self) -> Inspector {
        Inspector {
            context: Arc::clone(&self.context),
            history: Arc::clone(&self.history),
            used_grants: Arc::clone(&self.used_grants),
            issuer: None,
            reports: ReportSource {
                attacks: Arc::clone(&self.attacks),
                traffic: Arc::clone(&self.traffic),
            },
        }
    }

    /// Returns, unanswered, a request whose answer takes over the connection.
    async fn answer_frame(
        &self,
        connection: &mut Connection,
    ) -> io::Result<Option<Box<InspectionRequest>>> {
        let (query, version) = decode_query(&connection.receiver.receive().await?)?;
        let server = connection.peer.server;
        if version < MIN_FORMAT_VERSION {
            tracing::debug!(%server, version, "refused a query of release 0.1.0, which must upgrade through 0.3.0");
            return Err(io::ErrorKind::Unsupported.into());
        }
        let is_revoked = self
            .context
            .control
            .read_node(move |node, _| node.log_state().revoked_servers().contains(&server));
        if is_revoked.await.map_err(io::Error::other)? {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        if let PeerQuery::Inspect(request) = query {
            return Ok(Some(request));
        }
        let answer = self.answer_query(connection.peer, query, version).await;
        connection
            .sender
            .send(&answer.map_err(io::Error::other)?)
            .await?;
        Ok(None)
    }
}
