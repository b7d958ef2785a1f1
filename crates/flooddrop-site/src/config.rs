//! The parameters of a [`Site`](crate::Site), and the errors that its caller can cause.

use std::net::SocketAddr;

use flooddrop_core::{Endpoint, ServerId, SiteId};
use serde::{Deserialize, Serialize};

/// A secret that the servers of a site share.
pub type SiteKey = [u8; 32];

/// How summaries travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExchangeKind {
    /// One rotating combiner merges each round; the next in rank takes over if it is silent.
    #[default]
    Combiner,
    /// Two rotating combiners merge each round, so a round seldom waits for a takeover. Not the
    /// default because twice the datagrams halve the rate of rounds, which costs more time than it
    /// saves. Use it where servers often stall. See `journal/site-exchange.md`.
    DualCombiner,
    /// Every server sends its summary to every other every 100 ms: one hop, and no takeover. Not the
    /// default because its chatter is quadratic. Use it as the reference in measurements. See
    /// `journal/site-exchange.md`.
    Mesh,
}

/// The parameters of one server's [`Site`](crate::Site).
#[derive(Clone)]
pub struct SiteConfig {
    /// The site. Datagrams of another site are refused even if it has the same keys.
    pub site: SiteId,
    /// This server, with the address at which its peers reach it.
    pub local: Endpoint,
    /// Addresses of a few servers of the site. The local address may be among them.
    pub seeds: Vec<SocketAddr>,
    /// The first key signs and all keys verify.
    pub keys: Vec<SiteKey>,
    /// Servers whose datagrams are refused.
    pub revoked: Vec<ServerId>,
    /// How summaries travel.
    pub exchange: ExchangeKind,
    /// Round numbers start above this, and a site adopts the highest number of any member.
    pub initial_round: u64,
    /// Must be drawn from the operating system at each process start: replay protection across a
    /// restart depends on it.
    pub session_seed: u64,
}

/// An invalid argument to a [`Site`](crate::Site).
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SiteError {
    /// `keys` is empty.
    #[error("the list of site keys is empty; at least one key is required")]
    NoKeys,
    /// A summary or a unicast message exceeds its size limit.
    #[error("the payload has {size_bytes} bytes; the limit is {limit_bytes} bytes")]
    PayloadTooLarge {
        /// The size of the encoded payload.
        size_bytes: usize,
        /// The largest size that is accepted.
        limit_bytes: usize,
    },
}
