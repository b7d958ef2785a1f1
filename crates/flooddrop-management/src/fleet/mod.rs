//! The whole fleet as seen from any one server, with no collector.
//!
//! Every server knows its site's totals from the summary exchange, so one query per site covers the
//! fleet. Polling starts with the first request and stops once nobody has asked for a while.

mod poller;
mod responder;
mod summary;

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use flooddrop_config::{ConfigError, DirectorySite, FleetDirectory};
use flooddrop_core::{Endpoint, Role, ServerId, SiteId};
use flooddrop_enrollment::build_fleet_directory;
use flooddrop_log::{Directory, Roster};
use flooddrop_runtime::ControlStopped;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, Notify, OnceCell};
use tokio::time::{Instant, timeout};

use self::poller::Poller;
pub(crate) use self::responder::Responder;
use self::summary::FleetReports;
pub(crate) use self::summary::FleetSummary;
use crate::blocking::run_blocking;
use crate::inspection::SiteServers;
use crate::query::{
    NamedServer, PeerQuery, QUERY_TIMEOUT, QueryClient, ReplicaReport, SiteStatusReport,
    decode_frame,
};

/// The directory and the connections are released after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than a poll's timeout, because a history search may read every segment.
const SITE_QUERY_TIMEOUT: Duration = Duration::from_secs(8);
/// Bounds the memory of a search of every site.
const MAX_CONCURRENT_SITE_QUERIES: usize = 100;
/// One thread connects to all sites at once, so on a busy server each site delays the others.
const HANDSHAKE_ALLOWANCE: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
pub(crate) enum FleetError {
    #[error("this server has no directory from the rule log yet, and cannot read {0}")]
    Directory(#[from] ConfigError),
    #[error("the fleet directory has no {kind} {name:?}")]
    UnknownName { kind: &'static str, name: String },
    #[error("{0} selects {1} sites, but this request takes one")]
    SeveralSites(String, usize),
    #[error("no server of site {site} answered: {cause}")]
    Unreachable { site: SiteId, cause: io::Error },
    #[error(transparent)]
    Stopped(#[from] ControlStopped),
}

struct Pollers {
    /// `None` for this server's own site.
    sites: Vec<Option<Poller<SiteStatusReport>>>,
    replicas: Vec<(Endpoint, Poller<ReplicaReport>)>,
}

/// What is kept while requests keep arriving.
struct Cache {
    directory: Arc<FleetDirectory>,
    /// The source of `directory`. Until the log has one, that is the file.
    log_directory: Option<Arc<Directory>>,
    modified_at: Option<SystemTime>,
    created_at: Instant,
    /// From the log, because this server's directory may predate the replacement of a replica.
    log_replicas: Vec<Endpoint>,
    revoked_servers: BTreeSet<ServerId>,
    pollers: OnceCell<Pollers>,
    used: Notify,
}

impl Cache {
    /// While hosts keep joining a large fleet, its pollers must not all reconnect for each of them.
    fn has_directory(
        &self,
        in_log: Option<&Arc<Directory>>,
        modified_at: Option<SystemTime>,
    ) -> bool {
        match (&self.log_directory, in_log) {
            (Some(cached), Some(current)) => {
                let connection_time = HANDSHAKE_ALLOWANCE.mul_f64(cached.sites.len() as f64);
                Arc::ptr_eq(cached, current)
                    || self.pollers.initialized() && self.created_at.elapsed() < connection_time
            }
            (None, None) => self.modified_at == modified_at,
            _ => false,
        }
    }

    /// Returns the agents that may answer for `site`.
    fn list_agents(&self, site: &DirectorySite) -> Vec<Endpoint> {
        site.iter_endpoints(Role::Agent)
            .filter(|agent| !self.revoked_servers.contains(&agent.identity.server))
            .collect()
    }
}

pub(crate) struct FleetClient {
    responder: Arc<Responder>,
    cache: Mutex<Weak<Cache>>,
}

impl FleetClient {
    pub(crate) fn new(responder: Arc<Responder>) -> Self {
        Self {
            responder,
            cache: Mutex::default(),
        }
    }

    async fn get_cache(&self) -> Result<Arc<Cache>, FleetError> {
        let path = self.responder.context.config.directory_file.clone();
        let modified_at = tokio::fs::metadata(&path)
            .await
            .and_then(|metadata| metadata.modified())
            .ok();
        let control = &self.responder.context.control;
        let (log_replicas, revoked_servers, log_directory) = control
            .read_node(|node, _| {
                let state = node.log_state();
                let revoked_servers = state.revoked_servers().clone();
                (
                    state.replicas().to_vec(),
                    revoked_servers,
                    state.directory().cloned(),
                )
            })
            .await?;
        let mut slot = self.cache.lock().await;
        if let Some(cache) = slot.upgrade().filter(|cache| {
            cache.has_directory(log_directory.as_ref(), modified_at)
                && cache.log_replicas == log_replicas
                && cache.revoked_servers == revoked_servers
        }) {
            cache.used.notify_one();
            return Ok(cache);
        }
        let roster = log_directory.clone().map(|directory| Roster {
            directory,
            revoked_servers: revoked_servers.clone(),
        });
        let load_directory = move || match roster {
            Some(roster) => Ok(build_fleet_directory(&roster)),
            None => FleetDirectory::load(&path),
        };
        let directory = Arc::new(run_blocking(load_directory).await?);
        let cache = Arc::new(Cache {
            directory,
            log_directory,
            modified_at,
            created_at: Instant::now(),
            log_replicas,
            revoked_servers,
            pollers: OnceCell::new(),
            used: Notify::new(),
        });
        *slot = Arc::downgrade(&cache);
        let retained = Arc::clone(&cache);
        tokio::spawn(async move {
            while timeout(IDLE_TIMEOUT, retained.used.notified())
                .await
                .is_ok()
            {}
        });
        Ok(cache)
    }

    pub(crate) async fn get_directory(&self) -> Result<Arc<FleetDirectory>, FleetError> {
        Ok(Arc::clone(&self.get_cache().await?.directory))
    }

    /// Returns [`FleetDirectory::select_sites`], unless that is empty.
    pub(crate) async fn select_sites(
        &self,
        selector: &str,
    ) -> Result<Vec<DirectorySite>, FleetError> {
        let directory = self.get_directory().await?;
        let sites: Vec<_> = directory
            .select_sites(selector)
            .into_iter()
            .cloned()
            .collect();
        if !sites.is_empty() {
            return Ok(sites);
        }
        let label = selector.strip_prefix(FleetDirectory::LABEL_SELECTOR);
        Err(FleetError::UnknownName {
            kind: label.map_or("site", |_| "site with the label"),
            name: label.unwrap_or(selector).to_owned(),
        })
    }

    /// Returns the one site that `selector` stands for.
    pub(crate) async fn find_site(&self, selector: &str) -> Result<DirectorySite, FleetError> {
        let [site] = <[_; 1]>::try_from(self.select_sites(selector).await?)
            .map_err(|sites| FleetError::SeveralSites(selector.to_owned(), sites.len()))?;
        Ok(site)
    }

    fn create_client(&self, endpoints: impl IntoIterator<Item = Endpoint>) -> QueryClient {
        QueryClient::new(
            self.responder.context.network.clone(),
            endpoints.into_iter().collect(),
        )
    }

    pub(crate) fn get_own_site(&self) -> SiteId {
        self.responder.context.config.node.identity.site
    }

    fn start_pollers(&self, cache: &Cache) -> Pollers {
        let (directory, mut replicas) = (&cache.directory, cache.log_replicas.clone());
        if replicas.is_empty() {
            let sites = directory.sites.iter();
            replicas.extend(sites.flat_map(|site| site.iter_endpoints(Role::Replica)));
        }
        let origin = Instant::now();
        let query_timeout = SITE_QUERY_TIMEOUT
            .min(QUERY_TIMEOUT + HANDSHAKE_ALLOWANCE.mul_f64(directory.sites.len() as f64));
        let poll_site = |site: &DirectorySite| {
            (site.id != self.get_own_site()).then(|| {
                Poller::start_polling(
                    self.create_client(cache.list_agents(site)),
                    origin,
                    query_timeout,
                    decode_frame,
                )
            })
        };
        let poll_replica = |endpoint| {
            Poller::start_polling(
                self.create_client([endpoint]),
                origin,
                query_timeout,
                |frame| Ok(serde_json::from_slice(frame)?),
            )
        };
        Pollers {
            sites: directory.sites.iter().map(poll_site).collect(),
            replicas: replicas
                .into_iter()
                .map(|endpoint| (endpoint, poll_replica(endpoint)))
                .collect(),
        }
    }

    /// Returns this site's current report and the latest of every other site and replica.
    pub(crate) async fn collect_reports(&self) -> Result<FleetReports, FleetError> {
        let cache = self.get_cache().await?;
        let pollers = cache
            .pollers
            .get_or_init(async || self.start_pollers(&cache))
            .await;
        let own_report = Arc::new(self.responder.build_site_report().await?);
        let mut reports = FleetReports {
            directory: Arc::clone(&cache.directory),
            sites: Vec::new(),
            replicas: Vec::new(),
        };
        for poller in &pollers.sites {
            reports.sites.push(match poller {
                Some(poller) => poller.get_result().await,
                None => Ok(Arc::clone(&own_report)),
            });
        }
        for (endpoint, poller) in &pollers.replicas {
            reports
                .replicas
                .push((*endpoint, poller.get_result().await));
        }
        Ok(reports)
    }

    /// Runs `query_site` for each site that has agents, and yields the sites' names with the results.
    pub(crate) async fn map_sites<F: Future, Q: Fn(SiteId) -> F>(
        &self,
        query_site: Q,
    ) -> Result<impl Stream<Item = (String, F::Output)> + use<F, Q>, FleetError> {
        let mut queries = Vec::new();
        for site in &self.get_directory().await?.sites {
            if site.iter_endpoints(Role::Agent).next().is_some() {
                let (name, query) = (site.name.clone(), query_site(site.id));
                queries.push(async move { (name, query.await) });
            }
        }
        Ok(stream::iter(queries).buffer_unordered(MAX_CONCURRENT_SITE_QUERIES))
    }

    /// Returns the agents of `site`, or of every site that has any.
    pub(crate) async fn list_site_servers(
        &self,
        site: Option<SiteId>,
    ) -> Result<Vec<SiteServers>, FleetError> {
        let cache = self.get_cache().await?;
        let describe_site = |entry: &DirectorySite| {
            let name_server = |endpoint: Endpoint| {
                let mut hosts = entry.hosts.iter();
                let name = hosts
                    .find(|host| host.server == endpoint.identity.server)?
                    .name
                    .clone();
                Some(NamedServer { endpoint, name })
            };
            SiteServers {
                name: entry.name.clone(),
                servers: cache
                    .list_agents(entry)
                    .into_iter()
                    .filter_map(name_server)
                    .collect(),
            }
        };
        let entries = cache.directory.sites.iter();
        let selected = entries.filter(|entry| site.is_none_or(|site| site == entry.id));
        let sites = selected.map(describe_site);
        Ok(sites
            .filter(|it| site.is_some() || !it.servers.is_empty())
            .collect())
    }

    async fn list_agents(&self, site: SiteId) -> Result<Vec<Endpoint>, FleetError> {
        let cache = self.get_cache().await?;
        let entry = cache.directory.sites.iter().find(|entry| entry.id == site);
        let entry = entry.ok_or_else(|| FleetError::UnknownName {
            kind: "site",
            name: site.to_string(),
        })?;
        Ok(cache.list_agents(entry))
    }

    /// Asks `server`. Without one it asks any server of `site`, or this server if that is its site.
    /// `T` is the type that the variant of `query` names.
    pub(crate) async fn query_site<T: DeserializeOwned>(
        &self,
        site: SiteId,
        server: Option<ServerId>,
        query: PeerQuery,
    ) -> Result<T, FleetError> {
        let identity = self.responder.context.config.node.identity;
        let is_selected = |other| server.is_none_or(|server| server == other);
        let answer = if site == identity.site && is_selected(identity.server) {
            decode_frame(
                &self
                    .responder
                    .answer_query(identity, query, crate::query::FORMAT_VERSION)
                    .await?,
            )
        } else {
            let mut endpoints = self.list_agents(site).await?;
            endpoints.retain(|endpoint| is_selected(endpoint.identity.server));
            let mut client = self.create_client(endpoints);
            client.fetch_answer(&query, SITE_QUERY_TIMEOUT).await
        };
        answer.map_err(|cause| FleetError::Unreachable { site, cause })
    }

    /// Like [`Self::query_site`], but asks every server if the first has no result. That one may
    /// have been down during an attack, or have received none of its samples.
    pub(crate) async fn search_site<T: DeserializeOwned>(
        &self,
        site: SiteId,
        query: PeerQuery,
        has_result: fn(&T) -> bool,
    ) -> Result<T, FleetError> {
        let first_answer = self.query_site(site, None, query.clone()).await?;
        if has_result(&first_answer) {
            return Ok(first_answer);
        }
        let mut answers = FuturesUnordered::new();
        for endpoint in self.list_agents(site).await? {
            answers.push(self.query_server(endpoint, &query));
        }
        while let Some(answer) = answers.next().await {
            if let Some(answer) = answer.ok().filter(has_result) {
                return Ok(answer);
            }
        }
        Ok(first_answer)
    }

    /// Returns the answers of up to `count` servers of `site`, and at least one.
    pub(crate) async fn sample_site<T: DeserializeOwned>(
        &self,
        site: SiteId,
        count: usize,
        query: &PeerQuery,
    ) -> Result<Vec<T>, FleetError> {
        let endpoints = self.list_agents(site).await?;
        let mut results = FuturesUnordered::new();
        for index in 0..count.min(endpoints.len()) {
            let mut client = self.create_client(endpoints[index..].iter().step_by(count).copied());
            results.push(async move { client.fetch_answer(query, SITE_QUERY_TIMEOUT).await });
        }
        let (mut answers, mut cause) = (Vec::new(), io::Error::other("the site has no agent"));
        let mut result_timeout = SITE_QUERY_TIMEOUT * 2;
        while let Ok(Some(result)) = timeout(result_timeout, results.next()).await {
            match result {
                Ok(answer) => {
                    answers.push(answer);
                    result_timeout = QUERY_TIMEOUT;
                }
                Err(error) => cause = error,
            }
        }
        if answers.is_empty() {
            return Err(FleetError::Unreachable { site, cause });
        }
        Ok(answers)
    }

    pub(crate) async fn query_server<T: DeserializeOwned>(
        &self,
        endpoint: Endpoint,
        query: &PeerQuery,
    ) -> io::Result<T> {
        let mut client = self.create_client([endpoint]);
        client.fetch_answer(query, QUERY_TIMEOUT).await
    }
}
