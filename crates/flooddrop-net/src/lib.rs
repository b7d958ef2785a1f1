//! Connections between nodes: length-prefixed frames over mutual TLS.
//!
//! [`Network`] opens and accepts [`Connection`]s. [`LinkDriver`] runs them for protocol logic that
//! has no I/O. [`Emulator`] adds delay, loss and partitions in test fleets, without root.

mod conditions;
mod connection;
mod driver;
mod emulator;
pub mod host;
mod http;
mod listener;
mod network;
#[cfg(test)]
mod tests;
mod tls;

pub use conditions::{Conditions, Cut, Direction, Selector};
pub use connection::{Connection, FrameReceiver, FrameSender};
pub use driver::LinkDriver;
pub use emulator::Emulator;
pub use http::{find_bearer_token, serve_http};
pub use listener::{Listener, bind_tcp};
pub use network::{Network, Service};
