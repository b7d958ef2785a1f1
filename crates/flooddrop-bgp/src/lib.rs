//! An announce-only BGP speaker for FlowSpec (RFC 8955, RFC 8956) and blackholes (RFC 7999).
//!
//! [`Speaker`] keeps each router equal to one set of routes. It accepts no connection, and ignores
//! the routes that a router sends. Only `speaker` and `socket` have sockets or a clock.

mod flowspec;
mod message;
mod notification;
mod peer;
mod quarantine;
mod route;
mod session;
mod socket;
mod speaker;
mod status;
mod update;

pub use flowspec::{FLOWSPEC_FIELDS, FlowSpecMatch};
pub use peer::{Md5Key, PeerConfig, PeerError};
pub use route::{FlowSpecAction, Route, RouteError};
pub use speaker::Speaker;
pub use status::{SessionState, SessionStatus};
