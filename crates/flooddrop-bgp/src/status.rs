//! What a speaker reports about a session.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::Route;

/// The state of a session (RFC 4271, section 8.2.2). A speaker never listens, so none is `Active`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionState {
    /// Closed, or waiting for the next attempt.
    Idle,
    /// Waiting for the TCP connection.
    Connect,
    /// Waiting for the router's OPEN.
    OpenSent,
    /// Waiting for the router's first KEEPALIVE.
    OpenConfirm,
    /// Announcing routes.
    Established,
}

/// One session of a [`Speaker`](crate::Speaker).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionStatus {
    /// The router.
    pub peer: SocketAddr,
    /// The state.
    pub state: SessionState,
    /// The latest generation whose UPDATEs the router's TCP has acknowledged, while established.
    /// BGP has no acknowledgement that a route is installed.
    pub sent_generation: Option<u64>,
    /// Whether the router may have a route of this speaker. After a connection is lost silently,
    /// that stays possible for the hold time.
    pub may_hold_routes: bool,
    /// The number of routes that are announced.
    pub announced_route_count: usize,
    /// The routes whose address family the router did not negotiate.
    pub unsupported_routes: Vec<Route>,
    /// The routes that are withheld after the router reported an UPDATE error.
    pub quarantined_routes: Vec<Route>,
    /// How often the session has been established.
    pub established_count: u64,
    /// Why the last attempt or session failed.
    pub last_error: Option<String>,
}

impl SessionStatus {
    /// Returns whether the router has been told to drop every route that `generation` lacks.
    pub fn has_only_routes_since(&self, generation: u64) -> bool {
        !self.may_hold_routes || self.sent_generation >= Some(generation)
    }
}
