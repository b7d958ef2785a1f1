//! How protocol logic without I/O uses authenticated, ordered connections.
//!
//! `flooddrop-net` implements these commands and events over mutual TLS, and the simulator in
//! virtual time.

use std::fmt;
use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ServerId, SiteId};

/// The largest frame. A longer one closes the connection.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// What a credential permits a node to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// An edge server.
    Agent,
    /// A replica of the rule log.
    Replica,
}

impl Role {
    /// Returns the name used in files, certificates and the command line.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Agent => "agent",
            Self::Replica => "replica",
        }
    }
}

/// The identity in a node's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerIdentity {
    /// The node's role.
    pub role: Role,
    /// Where the node is.
    pub site: SiteId,
    /// The node.
    pub server: ServerId,
}

impl fmt::Display for PeerIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} {} at site {}",
            self.role.name(),
            self.server,
            self.site
        )
    }
}

/// A node and where it listens. An agent uses the same port for UDP and TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// The identity that the node must prove.
    pub identity: PeerIdentity,
    /// The node's peer address.
    pub address: SocketAddr,
}

/// A connection of one process. IDs are not reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ConnectionId {
    /// Opened by this node, and numbered by its protocol logic.
    Outbound(u64),
    /// Opened by the peer, and numbered by the I/O layer.
    Inbound(u64),
}

/// What protocol logic asks of the I/O layer. Commands for a closed connection are ignored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkCommand {
    /// Opens a connection. [`LinkEvent::Connected`] or [`LinkEvent::Closed`] follows.
    Connect(ConnectionId, Endpoint),
    /// Queues a frame, also before `Connected`. A connection whose queue overflows is closed.
    Send(ConnectionId, Bytes),
    /// Asks for one [`LinkEvent::Flushed`] once the frames queued so far are in the socket. Use it
    /// to pace bulk transfers.
    Flush(ConnectionId),
    /// Closes a connection after a brief attempt to send its queue. No event follows.
    Close(ConnectionId),
}

/// What the I/O layer reports to protocol logic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// An inbound or outbound connection is open, and the peer has proved its identity.
    Connected(ConnectionId, PeerIdentity),
    /// The next frame arrived.
    Frame(ConnectionId, Bytes),
    /// Part of the next frame arrived. It is reported at most every 100 ms after the last frame.
    Receiving(ConnectionId),
    /// A [`LinkCommand::Flush`] completed.
    Flushed(ConnectionId),
    /// The connection failed, or the peer closed it. A paused or partitioned peer causes no event.
    Closed(ConnectionId),
}
