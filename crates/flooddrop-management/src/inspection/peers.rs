//! Asks the servers of this site, or one server of each of several sites.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Endpoint, ServerId};
use flooddrop_net::{Connection, Network, Service};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::merge::merge_updates;
use super::{GrantIssuer, Inspector, UpdateSender, build_failure_update, spawn_producer};
use crate::query::{
    Failure, Grant, HEDGE_DELAY, InspectionRequest, Job, MAX_ATTEMPTS, MIN_DURATION, NamedServer,
    PeerQuery, Task, UNKNOWN_QUERY_CAUSE, Update, decode_frame, encode_query,
};

/// For a live server of this site, and for a site that is asked alone.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// For a server that is not in the site's exchange. It ends before the others' measurement does.
const ABSENT_SERVER_TIMEOUT: Duration = Duration::from_millis(400);
/// With the default duration of 1 s, the fleet's answer takes under 2 s, also if sites are down.
const FLEET_ALLOWANCE: Duration = Duration::from_millis(800);
const FLEET_CONNECT_TIMEOUT: Duration = Duration::from_millis(1750);
/// While other handshakes keep completing, this server is the slow one, and no site times out.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(400);
/// The longest silence of a connected server, and of one that answers for its site.
const SERVER_UPDATE_TIMEOUT: Duration = Duration::from_secs(4);
const SITE_UPDATE_TIMEOUT: Duration = Duration::from_secs(6);

/// The agents of one site.
pub(crate) struct SiteServers {
    pub(crate) name: String,
    pub(crate) servers: Vec<NamedServer>,
}

/// When the connection attempts of one request time out.
#[derive(Clone)]
struct ConnectDeadline(Arc<Mutex<Instant>>);

impl ConnectDeadline {
    fn new(connect_timeout: Duration) -> Self {
        Self(Arc::new(Mutex::new(Instant::now() + connect_timeout)))
    }

    fn get_time(&self) -> Instant {
        *self.0.lock()
    }

    fn record_progress(&self) {
        let mut time = self.0.lock();
        *time = (Instant::now() + PROGRESS_TIMEOUT).max(*time);
    }
}

/// A request that any one of `candidates` can answer.
struct PeerRequest {
    network: Network,
    candidates: Vec<Endpoint>,
    request: InspectionRequest,
    /// Signs the request for the candidate that connects.
    issuer: Option<Arc<GrantIssuer>>,
    connect_deadline: ConnectDeadline,
    /// If present, a distant or late site measures for less time, down to half, to answer by then.
    answer_time: Option<Instant>,
    /// Reported, with its cause, if no candidate answers to the end.
    failure: Failure,
}

impl PeerRequest {
    fn start_request(mut self) -> mpsc::Receiver<Update> {
        spawn_producer(move |sender| async move {
            let Err(error) = self.forward_updates(&sender).await else {
                return Ok(());
            };
            self.failure.cause = error.to_string();
            sender.send_update(build_failure_update(self.failure)).await
        })
    }

    /// Returns the first connection to a candidate, and how long it took. Only the connection is
    /// hedged, because each request opens a tap.
    async fn connect_to_any(&mut self) -> io::Result<(Connection, Duration)> {
        let (network, mut attempts) = (&self.network, FuturesUnordered::new());
        let connect = |endpoint| async move {
            let start_time = Instant::now();
            let result = network.connect(endpoint, Service::Query).await;
            (endpoint, result.map(|it| (it, start_time.elapsed())))
        };
        let mut last_error = io::Error::other("the directory lists no agent");
        let (mut untried, mut hedge_time) = (self.candidates.clone(), Instant::now());
        loop {
            if Instant::now() >= hedge_time {
                attempts.extend(untried.pop().map(connect));
                hedge_time = Instant::now() + HEDGE_DELAY;
            }
            let wake_time = hedge_time.min(self.connect_deadline.get_time());
            match timeout_at(wake_time, attempts.next()).await {
                Ok(Some((endpoint, result))) => {
                    self.candidates.retain(|other| *other != endpoint);
                    match result {
                        Ok(connection) => return Ok(connection),
                        Err(error) => (last_error, hedge_time) = (error, Instant::now()),
                    }
                }
                Ok(None) => return Err(last_error),
                Err(_) if Instant::now() >= self.connect_deadline.get_time() => {
                    return Err(io::Error::other("the connection timed out"));
                }
                Err(_) => {}
            }
        }
    }

    fn encode_request(&self, peer: ServerId, connect_duration: Duration) -> Vec<u8> {
        let mut request = self.request.clone();
        if let (Some(answer_time), Job::Inspection(inspection)) =
            (self.answer_time, &mut request.job)
        {
            // Connecting takes two round trips, and the answer one more.
            let available = (answer_time - Instant::now()).saturating_sub(connect_duration / 2);
            let duration = &mut inspection.duration;
            *duration = available.clamp((*duration / 2).max(MIN_DURATION), *duration);
        }
        if let Some(issuer) = &self.issuer {
            request.grant = issuer.issue_grant(&request.job, peer);
        }
        encode_query(&PeerQuery::Inspect(Box::new(request)))
    }

    async fn receive_update(&self, connection: &mut Connection) -> io::Result<Update> {
        let update_timeout = match self.request.site_servers {
            Some(_) => SITE_UPDATE_TIMEOUT,
            None => SERVER_UPDATE_TIMEOUT,
        };
        let frame = timeout(update_timeout, connection.receiver.receive()).await;
        let message = || format!("it sent nothing for {update_timeout:?}");
        decode_frame(&frame.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, message()))??)
    }

    /// Tries the next candidate if one closes its connection unanswered.
    async fn fetch_first_update(&mut self) -> io::Result<(Connection, Update)> {
        let mut refusal = None;
        loop {
            let (mut connection, connect_duration) = match self.connect_to_any().await {
                Ok(connected) => connected,
                Err(error) => return Err(refusal.unwrap_or(error)),
            };
            if refusal.is_none() {
                self.connect_deadline.record_progress();
            }
            let frame = self.encode_request(connection.peer.server, connect_duration);
            let exchange = async {
                connection.sender.send(&frame).await?;
                self.receive_update(&mut connection).await
            };
            match exchange.await {
                Ok(update) => return Ok((connection, update)),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                Err(_) => refusal = Some(io::Error::other(UNKNOWN_QUERY_CAUSE)),
            }
        }
    }

    async fn forward_updates(&mut self, sender: &UpdateSender) -> io::Result<()> {
        let (mut connection, mut update) = self.fetch_first_update().await?;
        while !update.is_last {
            sender.send_update(update).await?;
            update = self.receive_update(&mut connection).await?;
        }
        sender.send_update(update).await
    }
}

impl Inspector {
    /// Runs `job` on every server of `sites`.
    pub(crate) fn inspect_sites(
        &self,
        job: impl Into<Job>,
        sites: Vec<SiteServers>,
    ) -> mpsc::Receiver<Update> {
        let job = job.into();
        let answer_time = match &job {
            Job::Inspection(it) if sites.len() > 1 && matches!(it.task, Task::Top(_)) => {
                Some(Instant::now() + it.duration + FLEET_ALLOWANCE)
            }
            _ => None,
        };
        let connect_deadline = ConnectDeadline::new(if answer_time.is_some() {
            FLEET_CONNECT_TIMEOUT
        } else {
            CONNECT_TIMEOUT
        });
        let start_site = |SiteServers { name, servers }| {
            if name == self.context.config.site_name {
                let own = self.context.config.node.identity.server;
                let grant = (self.issuer.as_ref()).and_then(|it| it.issue_grant(&job, own));
                return self.inspect_own_site(job.clone(), grant, servers);
            }
            let candidates = servers.sample(&mut rand::rng(), MAX_ATTEMPTS);
            let request = PeerRequest {
                network: self.context.network.clone(),
                candidates: candidates.map(|server| server.endpoint).collect(),
                request: InspectionRequest {
                    job: job.clone(),
                    grant: None,
                    site_servers: Some(servers),
                },
                issuer: self.issuer.clone(),
                connect_deadline: connect_deadline.clone(),
                answer_time,
                failure: Failure::new(name, None),
            };
            request.start_request()
        };
        let parts = sites.into_iter().map(start_site).collect();
        spawn_producer(|sender| async move { merge_updates(&job, parts, &sender).await })
    }

    /// Runs `job` on `servers`, and on the live ones that the asker's directory lacks.
    pub(super) fn inspect_own_site(
        &self,
        job: Job,
        grant: Option<Grant>,
        mut servers: Vec<NamedServer>,
    ) -> mpsc::Receiver<Update> {
        let inspector = self.clone();
        spawn_producer(|sender| async move {
            let context = &inspector.context;
            let read_members = context.control.read_node(|node, _| {
                let revoked_servers = node.log_state().revoked_servers();
                (node.members().to_vec(), revoked_servers.clone())
            });
            let (members, revoked_servers) = read_members.await.map_err(io::Error::other)?;
            for &endpoint in &members {
                let is_same = |it: &&mut NamedServer| it.endpoint.identity == endpoint.identity;
                match servers.iter_mut().find(is_same) {
                    Some(server) => server.endpoint = endpoint,
                    None => servers.push(NamedServer {
                        endpoint,
                        name: endpoint.identity.server.to_string(),
                    }),
                }
            }
            let own = context.config.node.identity;
            servers.retain(|server| {
                let other = server.endpoint.identity;
                other.site == own.site && other != own && !revoked_servers.contains(&other.server)
            });
            let [live_deadline, absent_deadline] =
                [CONNECT_TIMEOUT, ABSENT_SERVER_TIMEOUT].map(ConnectDeadline::new);
            let start_server = |NamedServer { endpoint, name }| {
                let is_live = members.contains(&endpoint);
                let request = PeerRequest {
                    network: context.network.clone(),
                    candidates: vec![endpoint],
                    request: InspectionRequest {
                        job: job.clone(),
                        grant: grant.clone(),
                        site_servers: None,
                    },
                    issuer: None,
                    connect_deadline: [&absent_deadline, &live_deadline][usize::from(is_live)]
                        .clone(),
                    answer_time: None,
                    failure: Failure::new(context.config.site_name.clone(), Some(name)),
                };
                request.start_request()
            };
            let mut parts: Vec<_> = servers.into_iter().map(start_server).collect();
            parts.push(inspector.start_job(job.clone()));
            merge_updates(&job, parts, &sender).await
        })
    }
}
