//! The coordinator's HTTP server, which runs in the launcher of the first host.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Context;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::put;
use axum::{Json, Router};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::{CoordinatorPlan, HostStage, RunState, read_precise_unix_s};
use crate::run::RunDirectory;

/// The time in which every launcher, and then every agent, learns time 0.
const START_DELAY_S: f64 = 2.0;

/// The stage of each host that has joined.
#[derive(Default)]
struct Barrier {
    stages: BTreeMap<IpAddr, HostStage>,
    state: RunState,
}

impl Barrier {
    fn record_stage(
        &mut self,
        hosts: &[IpAddr],
        host: IpAddr,
        stage: HostStage,
        unix_s: f64,
    ) -> RunState {
        match &stage {
            HostStage::Preloaded(revision) => self.state.preloaded_revision = Some(*revision),
            HostStage::Failed(cause) => {
                (self.state.failure).get_or_insert(format!("host {host} failed: {cause}"));
            }
            _ => {}
        }
        self.stages.insert(host, stage);
        let stage = &self.stages[&host];
        let is_pending = |host: &&IpAddr| self.stages.get(host).is_none_or(|other| other < stage);
        let pending_hosts: Vec<_> = hosts.iter().filter(is_pending).copied().collect();
        if *stage == HostStage::Ready && pending_hosts.is_empty() {
            (self.state.start_unix_s).get_or_insert(unix_s + START_DELAY_S);
        }
        RunState {
            unix_s,
            pending_hosts,
            ..self.state.clone()
        }
    }
}

struct Shared {
    plan: CoordinatorPlan,
    directory: RunDirectory,
    barrier: Mutex<Barrier>,
}

pub(crate) struct CoordinatorServer {
    shutdown: oneshot::Sender<()>,
    task: JoinHandle<std::io::Result<()>>,
}

impl CoordinatorServer {
    pub(crate) async fn start(
        plan: CoordinatorPlan,
        directory: RunDirectory,
    ) -> anyhow::Result<Self> {
        let listener = (TcpListener::bind(plan.address).await)
            .with_context(|| format!("cannot listen on {}", plan.address))?;
        let shared = Arc::new(Shared {
            plan,
            directory,
            barrier: Mutex::default(),
        });
        let router = Router::new()
            .route("/hosts/{host}", put(handle_stage))
            .route("/records/{name}", put(handle_record_file))
            .layer(DefaultBodyLimit::disable())
            .layer(middleware::from_fn_with_state(
                Arc::clone(&shared),
                check_key,
            ))
            .with_state(shared);
        let (shutdown, receiver) = oneshot::channel();
        let server = axum::serve(listener, router).with_graceful_shutdown(async {
            let _ = receiver.await;
        });
        Ok(Self {
            shutdown,
            task: tokio::spawn(server.into_future()),
        })
    }

    /// Returns once the replies in progress have been sent.
    pub(crate) async fn stop(self) -> anyhow::Result<()> {
        drop(self.shutdown);
        Ok(self.task.await??)
    }
}

async fn check_key(
    State(shared): State<Arc<Shared>>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    match request.headers().get(AUTHORIZATION) {
        Some(key) if *key == shared.plan.key => Ok(next.run(request).await),
        _ => Err(StatusCode::UNAUTHORIZED),
    }
}

async fn handle_stage(
    State(shared): State<Arc<Shared>>,
    Path(host): Path<IpAddr>,
    Json(stage): Json<HostStage>,
) -> Json<RunState> {
    let mut barrier = (shared.barrier.lock()).unwrap_or_else(PoisonError::into_inner);
    Json(barrier.record_stage(&shared.plan.hosts, host, stage, read_precise_unix_s()))
}

async fn handle_record_file(
    State(shared): State<Arc<Shared>>,
    Path(name): Path<String>,
    content: Bytes,
) -> Result<(), (StatusCode, String)> {
    let save = move || shared.directory.save_collected_file(&name, &content);
    let result = async { tokio::task::spawn_blocking(save).await? }.await;
    result.map_err(|error| (StatusCode::UNPROCESSABLE_ENTITY, format!("{error:#}")))
}

#[cfg(test)]
mod tests {
    use flooddrop_core::Revision;

    use super::*;

    #[test]
    fn time_0_is_set_once_when_the_last_host_is_ready() {
        let hosts = [1, 2].map(|number| IpAddr::from([192, 0, 2, number]));
        let mut barrier = Barrier::default();
        let mut report = |index, stage, unix_s| {
            let state = barrier.record_stage(&hosts, hosts[index], stage, unix_s);
            (state.pending_hosts, state.start_unix_s)
        };
        let waiting = (vec![hosts[1]], None);
        assert_eq!(report(0, HostStage::Joined, 1.0), waiting);
        assert_eq!(report(1, HostStage::Joined, 2.0), (vec![], None));
        report(0, HostStage::Preloaded(Revision(7)), 3.0);
        assert_eq!(report(0, HostStage::Ready, 4.0), waiting);
        let started = (vec![], Some(50.0 + START_DELAY_S));
        assert_eq!(report(1, HostStage::Ready, 50.0), started);
        assert_eq!(report(0, HostStage::Ready, 51.0), started);
    }
}
