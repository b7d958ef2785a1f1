//! Asks any one of a set of equivalent nodes.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::Endpoint;
use flooddrop_net::{Connection, Network, Service};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::IndexedRandom;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::protocol::{PeerQuery, UNKNOWN_QUERY_CAUSE, decode_frame, encode_query};

/// A new connection needs three round trips for its first answer, so this allows 800 ms each.
pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_millis(2500);
/// After this long without an answer, the next node is asked too.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(750);
/// With a third of a site down, all are down with probability below 1 in 500,000.
pub(crate) const MAX_ATTEMPTS: usize = 12;

pub(crate) struct QueryClient {
    network: Network,
    endpoints: Vec<Endpoint>,
    /// The connection that answered last.
    connection: Option<Connection>,
}

impl QueryClient {
    pub(crate) fn new(network: Network, endpoints: Vec<Endpoint>) -> Self {
        Self {
            network,
            endpoints,
            connection: None,
        }
    }

    /// Returns the first answer. `T` is the type that the variant of `query` names.
    pub(crate) async fn fetch_answer<T: DeserializeOwned>(
        &mut self,
        query: &PeerQuery,
        query_timeout: Duration,
    ) -> io::Result<T> {
        match timeout(query_timeout, self.send_query(&encode_query(query))).await? {
            Err(error)
                if error.kind() == io::ErrorKind::UnexpectedEof && query.needs_upgraded_peer() =>
            {
                let message = format!("{UNKNOWN_QUERY_CAUSE}; this request needs an upgraded one");
                Err(io::Error::other(message))
            }
            answer => decode_frame(&answer?),
        }
    }

    /// Sends `frame` and returns the first answer.
    pub(crate) async fn send_query(&mut self, frame: &[u8]) -> io::Result<Bytes> {
        let candidates: Vec<_> = self
            .endpoints
            .sample(&mut rand::rng(), MAX_ATTEMPTS)
            .copied()
            .collect();
        let mut candidates = candidates.into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut last_error = io::Error::other("the directory lists no such node");
        loop {
            let route = self
                .connection
                .take()
                .map(|connection| Route::Open(Box::new(connection)));
            let route = route.or_else(|| candidates.next().map(Route::New));
            attempts.extend(route.map(|route| exchange_frames(&self.network, route, frame)));
            match timeout(HEDGE_DELAY, attempts.next()).await {
                Ok(Some(Ok((connection, answer)))) => {
                    self.connection = Some(connection);
                    return Ok(answer);
                }
                Ok(Some(Err(error))) => last_error = error,
                Ok(None) => return Err(last_error),
                Err(_elapsed) => {}
            }
        }
    }
}

enum Route {
    Open(Box<Connection>),
    New(Endpoint),
}

async fn exchange_frames(
    network: &Network,
    route: Route,
    frame: &[u8],
) -> io::Result<(Connection, Bytes)> {
    let mut connection = match route {
        Route::Open(connection) => *connection,
        Route::New(endpoint) => network.connect(endpoint, Service::Query).await?,
    };
    connection.sender.send(frame).await?;
    let answer = connection.receiver.receive().await?;
    Ok((connection, answer))
}
