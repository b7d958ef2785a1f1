//! A launcher's requests to the coordinator.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use flooddrop_core::Revision;
use flooddrop_core::number::round_to_u64;
use ureq::http::header::{AUTHORIZATION, CONTENT_TYPE};

use super::{CoordinatorPlan, HostStage, RunState, read_precise_unix_s};
use crate::run::RunClock;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The time that the user has to start all hosts, and that the hosts have for each later stage.
const STAGE_TIMEOUT: Duration = Duration::from_mins(10);
/// A coordinator that has answered before, and is then silent for this long, has exited.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Hundreds of hosts send their records over the coordinator's link at once.
const REQUEST_TIMEOUT: Duration = Duration::from_mins(2);

/// One comparison of the clocks, as in NTP.
#[derive(Clone, Copy)]
struct ClockSample {
    /// The coordinator's clock less this host's.
    offset_s: f64,
    /// Half of the round trip.
    error_s: f64,
}

pub(crate) struct CoordinatorClient {
    plan: CoordinatorPlan,
    host: IpAddr,
    agent: ureq::Agent,
    /// The one with the least error. `None` until the coordinator has answered.
    clock_sample: Option<ClockSample>,
}

impl CoordinatorClient {
    pub(crate) fn new(plan: CoordinatorPlan, host: IpAddr) -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(REQUEST_TIMEOUT));
        Self {
            plan,
            host,
            agent: config.build().into(),
            clock_sample: None,
        }
    }

    pub(crate) fn get_clock_error_s(&self) -> Option<f64> {
        self.clock_sample.map(|sample| sample.error_s)
    }

    /// Reports `stage`, and waits until all hosts have reached it.
    pub(crate) async fn wait_for_hosts(&mut self, stage: HostStage) -> anyhow::Result<()> {
        let is_reached = |run_state: &RunState| run_state.pending_hosts.is_empty().then_some(());
        self.poll_state(stage, is_reached).await
    }

    /// Reports `stage`, and waits until the first host has saved the preloaded rules.
    pub(crate) async fn wait_for_preload(&mut self, stage: HostStage) -> anyhow::Result<Revision> {
        (self.poll_state(stage, |run_state| run_state.preloaded_revision)).await
    }

    /// Reports that this host is ready, waits until all are, and returns time 0 on its own clock.
    pub(crate) async fn wait_for_start(&mut self) -> anyhow::Result<RunClock> {
        let start_unix_s =
            (self.poll_state(HostStage::Ready, |run_state| run_state.start_unix_s)).await?;
        let offset_s = self.clock_sample.map_or(0.0, |sample| sample.offset_s);
        Ok(RunClock {
            start_unix_ms: round_to_u64((start_unix_s - offset_s) * 1e3),
        })
    }

    /// Sends the files, and reports that this host has finished.
    pub(crate) async fn send_record_files(&mut self, paths: Vec<PathBuf>) -> anyhow::Result<()> {
        for path in paths {
            let content =
                std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let name = path.file_name().unwrap_or_default().display();
            (self.send_request(&format!("records/{name}"), content)).await?;
        }
        self.fetch_state(&HostStage::Finished).await.map(drop)
    }

    /// Ends the run for the hosts that wait for this one. They time out if the report is lost.
    pub(crate) async fn report_failure(&mut self, cause: String) {
        let stage = HostStage::Failed(cause);
        let _ = tokio::time::timeout(CONNECT_TIMEOUT, self.fetch_state(&stage)).await;
        // If this is the first host, the others read the report meanwhile.
        tokio::time::sleep(3 * POLL_INTERVAL).await;
    }

    /// Repeats `stage` until `select` finds its result in the reply.
    async fn poll_state<T>(
        &mut self,
        stage: HostStage,
        select: impl Fn(&RunState) -> Option<T>,
    ) -> anyhow::Result<T> {
        let deadline = Instant::now() + STAGE_TIMEOUT;
        loop {
            let run_state = self.fetch_state(&stage).await?;
            if let Some(failure) = run_state.failure {
                bail!(failure);
            } else if let Some(result) = select(&run_state) {
                return Ok(result);
            }
            ensure!(
                Instant::now() < deadline,
                "the run is still at the stage {stage:?} after {STAGE_TIMEOUT:?}; it waits for the hosts {:?}",
                run_state.pending_hosts
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn fetch_state(&mut self, stage: &HostStage) -> anyhow::Result<RunState> {
        let (path, body) = (format!("hosts/{}", self.host), serde_json::to_vec(stage)?);
        let (reply, [sent_s, received_s]) = self.send_request(&path, body).await?;
        let run_state: RunState = serde_json::from_str(&reply)
            .with_context(|| format!("invalid reply from {}", self.plan.address))?;
        let sample = ClockSample {
            offset_s: run_state.unix_s - sent_s.midpoint(received_s),
            error_s: (received_s - sent_s) / 2.0,
        };
        if (self.clock_sample).is_none_or(|best| sample.error_s < best.error_s) {
            self.clock_sample = Some(sample);
        }
        Ok(run_state)
    }

    /// Retries until the coordinator answers. Returns its reply, and when the exchange began and ended.
    async fn send_request(&self, path: &str, body: Vec<u8>) -> anyhow::Result<(String, [f64; 2])> {
        let (agent, address) = (self.agent.clone(), self.plan.address);
        let (url, key) = (format!("http://{address}/{path}"), self.plan.key.clone());
        let timeout = (self.clock_sample).map_or(STAGE_TIMEOUT, |_| SILENCE_TIMEOUT);
        let deadline = Instant::now() + timeout;
        let exchange = move || loop {
            let request = (agent.put(&url))
                .header(AUTHORIZATION, &key)
                .header(CONTENT_TYPE, "application/json");
            let sent_s = read_precise_unix_s();
            let result = (request.send(&body[..]))
                .and_then(|mut reply| Ok((reply.status(), reply.body_mut().read_to_string()?)));
            match result {
                Ok((status, text)) if status.is_success() => {
                    return Ok((text, [sent_s, read_precise_unix_s()]));
                }
                Ok((status, text)) => bail!(
                    "{url} answered {status} {text}; every host needs a copy of the same directory"
                ),
                Err(error) if Instant::now() >= deadline => {
                    bail!("the first host, {address}, did not answer for {timeout:?}: {error}")
                }
                Err(_) => std::thread::sleep(POLL_INTERVAL),
            }
        };
        tokio::task::spawn_blocking(exchange).await?
    }
}
