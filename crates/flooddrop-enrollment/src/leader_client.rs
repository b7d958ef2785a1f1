//! Finds the log's leader, and asks it.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use flooddrop_core::Endpoint;
use flooddrop_log::{Refusal, RefusalKind};
use flooddrop_net::{Network, Service};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Answer, Request};

/// Below the 10 s in which the API answers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(9);
/// The other replicas are asked too once the last leader has not answered for this long. It covers
/// three round trips and a commit.
const HEDGE_DELAY: Duration = Duration::from_millis(1500);
/// About the duration of an election.
const RETRY_DELAY: Duration = Duration::from_secs(2);
const NO_SERVER: u32 = u32::MAX;

/// Sends requests of the Enrollment service. Every one of them is safe to repeat.
pub struct LeaderClient {
    network: Network,
    /// The number of the replica that answered last.
    last_leader: AtomicU32,
}

impl LeaderClient {
    /// Creates a client that connects through `network`.
    pub const fn new(network: Network) -> Self {
        Self {
            network,
            last_leader: AtomicU32::new(NO_SERVER),
        }
    }

    /// Returns the leader's answer. `T` is the type that the variant of `request` names.
    pub async fn send_request<T: DeserializeOwned>(
        &self,
        replicas: &[Endpoint],
        request: &Request,
    ) -> Result<T, Refusal> {
        let last_leader = self.last_leader.load(Ordering::Relaxed);
        let has_last_leader = replicas
            .iter()
            .any(|it| it.identity.server.0 == last_leader);
        let ask_replica = async |replica: Endpoint, delay| {
            sleep(delay).await;
            (replica, self.exchange_frames(replica, request).await)
        };
        let mut attempts = FuturesUnordered::new();
        for replica in replicas {
            let is_delayed = has_last_leader && replica.identity.server.0 != last_leader;
            attempts.push(ask_replica(*replica, HEDGE_DELAY * u32::from(is_delayed)));
        }
        let (deadline, mut cause) = (Instant::now() + REQUEST_TIMEOUT, "none leads".to_owned());
        while let Ok(Some((replica, answer))) = timeout_at(deadline, attempts.next()).await {
            match answer {
                Ok(Answer::Done(Err(refusal))) if refusal.kind == RefusalKind::Unavailable => {
                    cause = refusal.message;
                }
                Ok(Answer::Done(result)) => {
                    (self.last_leader).store(replica.identity.server.0, Ordering::Relaxed);
                    return result;
                }
                Ok(Answer::NotLeader) => {}
                Err(error) => cause = format!("{}: {error}", replica.address),
            }
            attempts.push(ask_replica(replica, RETRY_DELAY));
        }
        let message = format!("no replica has answered as the leader: {cause}");
        Err(RefusalKind::Unavailable.with_message(message))
    }

    async fn exchange_frames<T: DeserializeOwned>(
        &self,
        replica: Endpoint,
        request: &Request,
    ) -> io::Result<Answer<T>> {
        let mut connection = self.network.connect(replica, Service::Enrollment).await?;
        connection
            .sender
            .send(&serde_json::to_vec(request)?)
            .await?;
        Ok(serde_json::from_slice(
            &connection.receiver.receive().await?,
        )?)
    }
}
