//! Fetches the keys of each rotation step from the log's leader, stores them and starts to use them.
//!
//! An agent of the inventory in a fleet that has never rotated its keys asks nothing.

use std::sync::Arc;
use std::time::Duration;

use flooddrop_config::{Credentials, HostKey};
use flooddrop_enrollment::{KeyRequest, Request};
use flooddrop_log::{Host, Refusal, RefusalKind, Roster};
use flooddrop_net::Network;
use flooddrop_runtime::AgentContext;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// Spreads a fleet's requests to 500 a second, of which each takes a handshake with every replica.
const DELAY_PER_HOST: Duration = Duration::from_millis(2);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Also the delay after a refusal, which only an operator can resolve.
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);

#[derive(Debug, thiserror::Error)]
enum RenewalError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("{0}")]
    Local(String),
}

fn convert_error(error: impl std::fmt::Display) -> RenewalError {
    RenewalError::Local(error.to_string())
}

/// What the leader must hear from this agent about, whenever it changes.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Occasion {
    /// A recovery may have lost this agent's entry, or its last report.
    epoch: u64,
    step: u32,
    is_listed: bool,
}

pub(crate) struct KeyRenewal {
    context: Arc<AgentContext>,
    credentials: Credentials,
    /// Every attempt offers the same key, so that a delayed request cannot replace a later one's.
    next_key: Option<HostKey>,
}

impl KeyRenewal {
    pub(crate) fn new(context: Arc<AgentContext>, credentials: Credentials) -> Self {
        Self {
            context,
            credentials,
            next_key: None,
        }
    }

    /// Never returns.
    pub(crate) async fn run_loop(mut self) {
        let (context, mut last_occasion) = (Arc::clone(&self.context), None);
        let mut rosters = context.roster.subscribe();
        loop {
            let roster = rosters.borrow_and_update().clone();
            let occasion = roster
                .as_ref()
                .and_then(|(roster, epoch)| self.find_occasion(roster, *epoch));
            if occasion.is_none() || occasion == last_occasion {
                tokio::select! {
                    _ = rosters.changed() => continue,
                    () = self.wait_until_excluded() => {}
                }
            }
            let host_count = roster.map_or(0, |(it, _)| it.directory.iter_hosts().count());
            let spread = DELAY_PER_HOST.mul_f64(host_count as f64);
            sleep(spread.mul_f64(rand::random())).await;
            self.renew_until_current(spread).await;
            last_occasion = occasion;
            // An exclusion that new keys do not end must not load the leader.
            sleep(spread.max(MIN_RETRY_DELAY)).await;
        }
    }

    fn find_occasion(&self, roster: &Roster, epoch: u64) -> Option<Occasion> {
        let (identity, directory) = (self.context.config.node.identity, &roster.directory);
        let host = directory.get_host(identity.site, identity.server);
        let is_enrolled = Host::has_enrolled_number(identity.server);
        let is_due = directory.keys.step > 0 || is_enrolled;
        (is_due && !roster.revoked_servers.contains(&identity.server)).then_some(Occasion {
            epoch,
            step: directory.keys.step,
            is_listed: host.is_some(),
        })
    }

    /// An agent that has missed a whole step hears nothing of it from the log.
    async fn wait_until_excluded(&self) {
        loop {
            self.context.network.wait_for_certificate_failure().await;
            let control = &self.context.control;
            let status = control.read_node(|node, now| node.get_status(now).log.is_connected);
            if matches!(status.await, Ok(false)) {
                return;
            }
        }
    }

    async fn renew_until_current(&mut self, spread: Duration) {
        let mut delay = MIN_RETRY_DELAY.max(spread);
        loop {
            match self.renew_keys().await {
                // The next request confirms the new keys.
                Ok(true) => continue,
                Ok(false) => return,
                Err(RenewalError::Refused(refusal)) if refusal.kind == RefusalKind::Unavailable => {
                    tracing::info!(%refusal, "cannot check for new keys yet");
                }
                Err(error) => {
                    tracing::error!(%error, "cannot renew this agent's keys");
                    delay = MAX_RETRY_DELAY;
                }
            }
            sleep(delay.mul_f64(0.5 + rand::random::<f64>())).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }

    /// Returns whether the leader had newer keys.
    async fn renew_keys(&mut self) -> Result<bool, RenewalError> {
        let (context, config) = (&self.context, &self.context.config);
        let next_key = match self.next_key.take() {
            Some(key) => key,
            None => HostKey::generate().map_err(convert_error)?,
        };
        let next_key = self.next_key.insert(next_key);
        let request = Request::RenewKeys(KeyRequest {
            step: context.network.key_generations().get_step(),
            next_public_key: next_key.get_public_key().into(),
            site_name: config.site_name.clone(),
            name: config.node.name.clone(),
            address: config.node.peer_address,
        });
        let replicas = context.list_replicas().await;
        let answer: Option<Credentials> = context.leader.send_request(&replicas, &request).await?;
        let Some(mut credentials) = answer else {
            return Ok(false);
        };
        if credentials.certificate_pem.is_empty() {
            (credentials.certificate_pem).clone_from(&self.credentials.certificate_pem);
            (credentials.private_key_pem).clone_from(&self.credentials.private_key_pem);
        } else {
            credentials.private_key_pem = next_key.format_pem();
        }
        self.install_credentials(credentials).await?;
        Ok(true)
    }

    /// Stores first: once the leader has seen the new key, it refuses the old one.
    async fn install_credentials(&mut self, credentials: Credentials) -> Result<(), RenewalError> {
        let context = Arc::clone(&self.context);
        let store = spawn_blocking(move || {
            let node = &context.config.node;
            Network::new(node, &credentials)?;
            credentials
                .save(&node.credentials_file)
                .map(|()| credentials)
        });
        let credentials = store.await.map_err(convert_error)?.map_err(convert_error)?;
        let (network, control) = (&self.context.network, &self.context.control);
        let site_keys: Vec<_> = credentials.site_keys.iter().map(|key| key.0).collect();
        let verifier = credentials.build_stream_verifier();
        network
            .replace_credentials(&credentials, &[])
            .map_err(convert_error)?;
        let result = control.call_node(move |node, now| node.set_keys(now, &site_keys, verifier));
        if credentials.private_key_pem != self.credentials.private_key_pem {
            self.next_key = None;
        }
        self.credentials = credentials;
        result
            .await
            .map_err(convert_error)?
            .map_err(convert_error)?;
        tracing::info!(keys = ?network.key_generations(), "renewed this agent's keys");
        Ok(())
    }
}
