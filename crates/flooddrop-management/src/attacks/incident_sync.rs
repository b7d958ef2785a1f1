//! The site's coordinator asks the fleet's which attacks this site is to announce.
//!
//! It tells every candidate, so that the next one has the state if the first fails. If none answers,
//! the site announces its attacks by itself: a duplicate is better than silence.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use flooddrop_core::{Endpoint, ServerId, SiteId, get_rendezvous_score};
use futures_util::future::join_all;
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use tokio::sync::watch;
use tokio::time::timeout;

use super::tracker::AttackTracker;
use crate::query::{
    IncidentRequest, NotifierRole, NotifierRoles, PeerQuery, QUERY_TIMEOUT, QueryClient,
};

const COORDINATOR_HASH_KEY: u64 = u64::from_be_bytes(*b"incident");
const CANDIDATE_COUNT: usize = 3;
/// The candidates are chosen again after this time, from the current directory.
const MAX_SESSION_DURATION: Duration = Duration::from_mins(10);
/// A session ends once the site has not synced for this long. An attack makes it sync every 5 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(12);

#[derive(Clone)]
enum CandidateState {
    Connecting,
    Failed,
    Answered(NotifierRoles),
}

/// Returns one agent each of a few of `sites`, the same at every server. A single site needs none.
fn choose_candidates(mut sites: Vec<Vec<Endpoint>>) -> Vec<Endpoint> {
    if sites.len() == 1 {
        return Vec::new();
    }
    let get_score = |server| get_rendezvous_score(COORDINATOR_HASH_KEY, server);
    let get_site_score = |site: SiteId| get_score(ServerId(site.0.into()));
    sites.sort_by_key(|it| Reverse(it.first().map(|agent| get_site_score(agent.identity.site))));
    let choose_agent =
        |agents: Vec<Endpoint>| (agents.into_iter()).max_by_key(|it| get_score(it.identity.server));
    let agents = sites.into_iter().filter_map(choose_agent);
    agents.take(CANDIDATE_COUNT).collect()
}

impl AttackTracker {
    pub(crate) fn answer_incidents(
        &self,
        site: SiteId,
        request: &IncidentRequest,
    ) -> NotifierRoles {
        (self.coordinator.lock()).handle_request(Instant::now(), site, request)
    }

    /// Sends nothing while the site has no attack, and never returns. `list_sites` returns the agents
    /// of each site.
    pub(crate) async fn sync_incidents<F>(&self, list_sites: impl Fn() -> F)
    where
        F: Future<Output = Vec<Vec<Endpoint>>>,
    {
        loop {
            self.incident_sync_requested.notified().await;
            let candidates = choose_candidates(list_sites().await);
            drop(timeout(MAX_SESSION_DURATION, self.run_session(&candidates)).await);
        }
    }

    fn build_incident_request(&self) -> IncidentRequest {
        let config = &self.context.config;
        let url = config
            .agent
            .webhook_url
            .as_ref()
            .map(flooddrop_config::WebhookUrl::as_str);
        let url_digest = digest(&SHA256, url.unwrap_or_default().as_bytes());
        IncidentRequest {
            receiver_digest: std::array::from_fn(|index| url_digest.as_ref()[index]),
            site_name: config.site_name.clone(),
            attacks: self.table.lock().list_site_attacks(Instant::now()),
        }
    }

    /// Each candidate is asked at its own pace, so one that is down delays only the first answer.
    async fn run_session(&self, candidates: &[Endpoint]) {
        let states = Mutex::new(vec![CandidateState::Connecting; candidates.len()]);
        let trigger = watch::Sender::new(());
        let forward_requests = async {
            loop {
                self.apply_first_answer(&states.lock());
                if (timeout(IDLE_TIMEOUT, self.incident_sync_requested.notified()).await).is_err() {
                    return;
                }
                trigger.send_replace(());
            }
        };
        let mut clients = Vec::new();
        for (index, endpoint) in candidates.iter().enumerate() {
            clients.push(self.ask_candidate(*endpoint, index, &states, trigger.subscribe()));
        }
        tokio::select! {
            () = forward_requests => {}
            _never = join_all(clients), if !candidates.is_empty() => {}
        }
    }

    /// Sets `states[index]` at once and after each of `triggers`.
    async fn ask_candidate(
        &self,
        endpoint: Endpoint,
        index: usize,
        states: &Mutex<Vec<CandidateState>>,
        mut triggers: watch::Receiver<()>,
    ) {
        let mut client = QueryClient::new(self.context.network.clone(), vec![endpoint]);
        triggers.mark_changed();
        while triggers.changed().await.is_ok() {
            let query = PeerQuery::SyncIncidents(self.build_incident_request());
            let answer = client.fetch_answer(&query, QUERY_TIMEOUT).await;
            states.lock()[index] = answer.map_or(CandidateState::Failed, CandidateState::Answered);
            self.apply_first_answer(&states.lock());
        }
    }

    fn apply_first_answer(&self, states: &[CandidateState]) {
        let (now, mut table) = (Instant::now(), self.table.lock());
        let roles = match states
            .iter()
            .find(|it| !matches!(it, CandidateState::Failed))
        {
            Some(CandidateState::Answered(roles)) => roles.clone(),
            Some(_) => return,
            None => (table.list_site_attacks(now).iter())
                .map(|attack| (attack.id, NotifierRole::Announcer(None)))
                .collect(),
        };
        let was_due = table.find_notification(now).is_some();
        table.set_roles(now, roles);
        if !was_due && table.find_notification(now).is_some() {
            self.sync_requested.notify_one();
        }
    }
}
